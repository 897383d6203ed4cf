#include "runtime/real/tls/vector_gcm_provider.h"

// The old names of the library are macros, of which SHA1 conflicts with OpenSSL.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "base/check.h"
#include "runtime/real/tls/openssl_support.h"

namespace reelfs {
namespace {

constexpr size_t kGcmKeySize = 16;
constexpr size_t kGcmNonceSize = 12;
constexpr size_t kGcmTagSize = 16;

// The library selects its functions for the processor. Those for GCM keep no state in the manager.
IMB_MGR* get_cipher_manager() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* const manager = alloc_mb_mgr(0);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return kManager;
}

// One direction of a connection. It accepts only the order of calls that TLS 1.3 makes for a
// record: a nonce, the expected tag if it decrypts, the header, and the whole text.
class GcmCipher {
 public:
  ~GcmCipher() { OPENSSL_cleanse(&key_, sizeof(key_)); }

  bool initialize_cipher(bool is_encrypting, const uint8_t* key, size_t key_size,
                         const uint8_t* nonce, size_t nonce_size) {
    is_encrypting_ = is_encrypting;
    state_ = State::kIdle;
    expected_tag_.reset();
    if (key != nullptr) {
      if (key_size != kGcmKeySize) return false;
      IMB_AES128_GCM_PRE(functions_, key, &key_);
      has_key_ = true;
    }
    if (nonce == nullptr) return true;
    if (nonce_size != kGcmNonceSize || !has_key_) return false;
    std::copy_n(nonce, kGcmNonceSize, nonce_.begin());
    state_ = State::kHasNonce;
    return true;
  }

  bool set_record_header(const uint8_t* data, size_t size) {
    if (state_ != State::kHasNonce || size != record_header_.size()) return false;
    std::copy_n(data, size, record_header_.begin());
    state_ = State::kHasHeader;
    return true;
  }

  // One library call per record, because each call writes an error code that all threads share.
  bool transform_text(uint8_t* output, const uint8_t* input, size_t size) {
    if (state_ != State::kHasHeader) return false;
    gcm_context_data context;
    const aes_gcm_enc_dec_t transform =
        is_encrypting_ ? functions_->gcm128_enc : functions_->gcm128_dec;
    transform(&key_, &context, output, input, size, nonce_.data(), record_header_.data(),
              record_header_.size(), computed_tag_.data(), kGcmTagSize);
    state_ = State::kTransformed;
    return true;
  }

  [[nodiscard]] bool is_record_authentic() const {
    return state_ == State::kTransformed &&
           (is_encrypting_ ||
            (expected_tag_ &&
             CRYPTO_memcmp(expected_tag_->data(), computed_tag_.data(), kGcmTagSize) == 0));
  }

  bool read_parameter(OSSL_PARAM& parameter) const {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_IVLEN)
      return OSSL_PARAM_set_size_t(&parameter, kGcmNonceSize) == 1;
    if (name == OSSL_CIPHER_PARAM_KEYLEN)
      return OSSL_PARAM_set_size_t(&parameter, kGcmKeySize) == 1;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN)
      return OSSL_PARAM_set_size_t(&parameter, kGcmTagSize) == 1;
    return name == OSSL_CIPHER_PARAM_AEAD_TAG && is_encrypting_ && state_ == State::kTransformed &&
           OSSL_PARAM_set_octet_string(&parameter, computed_tag_.data(), kGcmTagSize) == 1;
  }

  bool write_parameter(const OSSL_PARAM& parameter) {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN) {
      size_t size = 0;
      return OSSL_PARAM_get_size_t(&parameter, &size) == 1 && size == kGcmNonceSize;
    }
    if (name != OSSL_CIPHER_PARAM_AEAD_TAG || is_encrypting_ || parameter.data == nullptr ||
        parameter.data_size != kGcmTagSize) {
      return false;
    }
    std::memcpy(expected_tag_.emplace().data(), parameter.data, kGcmTagSize);
    return true;
  }

 private:
  enum class State : uint8_t { kIdle, kHasNonce, kHasHeader, kTransformed };
  using Tag = std::array<uint8_t, kGcmTagSize>;

  // The library requires this alignment, but its header declares it only if LINUX is defined.
  alignas(64) gcm_key_data key_{};
  const IMB_MGR* functions_ = get_cipher_manager();
  std::array<uint8_t, kGcmNonceSize> nonce_{};
  std::array<uint8_t, SSL3_RT_HEADER_LENGTH> record_header_{};
  Tag computed_tag_{};
  std::optional<Tag> expected_tag_;
  State state_ = State::kIdle;
  bool is_encrypting_ = false;
  bool has_key_ = false;
};

// The functions below have the signatures of provider-cipher(7), and return 1 for success.

void* create_cipher(void* /*provider*/) { return new GcmCipher; }

void destroy_cipher(void* cipher) { delete static_cast<GcmCipher*>(cipher); }

int set_cipher_parameters(void* cipher, const OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    if (!static_cast<GcmCipher*>(cipher)->write_parameter(*parameter)) return 0;
  }
  return 1;
}

int get_cipher_parameters(void* cipher, OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    if (!static_cast<GcmCipher*>(cipher)->read_parameter(*parameter)) return 0;
  }
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  constexpr std::array<std::pair<const char*, unsigned>, 6> kValues{
      {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_KEYLEN, kGcmKeySize},
       {OSSL_CIPHER_PARAM_IVLEN, kGcmNonceSize}}};
  for (const auto& [name, value] : kValues) {
    OSSL_PARAM* const parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_uint(parameter, value) != 1) return 0;
  }
  return 1;
}

template <bool kIsEncrypting>
int initialize_cipher(void* cipher, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                      size_t nonce_size, const OSSL_PARAM* parameters) {
  if (!static_cast<GcmCipher*>(cipher)->initialize_cipher(kIsEncrypting, key, key_size, nonce,
                                                          nonce_size)) {
    return 0;
  }
  return set_cipher_parameters(cipher, parameters);
}

// Input without an output is additional data, which is the header of the record.
int update_cipher(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                  const uint8_t* input, size_t input_size) {
  auto& cipher = *static_cast<GcmCipher*>(context);
  *output_size = input_size;
  if (output == nullptr) return cipher.set_record_header(input, input_size) ? 1 : 0;
  return output_capacity >= input_size && cipher.transform_text(output, input, input_size) ? 1 : 0;
}

int finish_cipher(void* cipher, uint8_t* /*output*/, size_t* output_size,
                  size_t /*output_capacity*/) {
  *output_size = 0;
  return static_cast<GcmCipher*>(cipher)->is_record_authentic() ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions{
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=reelfs", kFunctions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** context) {
  static const std::array kFunctions{
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *context = nullptr;
  return 1;
}

}  // namespace

Result<std::shared_ptr<OSSL_LIB_CTX>> create_openssl_library() {
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) {
    return make_error(ErrorCode::kNotSupported,
                      "TLS needs a processor with AES-NI, PCLMULQDQ and SSE 4.2");
  }
  OSSL_LIB_CTX* const library = OSSL_LIB_CTX_new();
  OSSL_PROVIDER_add_builtin(library, "reelfs", initialize_provider);
  const std::array providers{OSSL_PROVIDER_load(library, "default"),
                             OSSL_PROVIDER_load(library, "reelfs")};
  // The question mark makes the property a preference, so other algorithms remain available.
  REELFS_CHECK(providers[0] != nullptr && providers[1] != nullptr &&
                   EVP_set_default_properties(library, "?provider=reelfs") == 1,
               "cannot load the OpenSSL providers: {}", take_openssl_error());
  return std::shared_ptr<OSSL_LIB_CTX>(library, [providers](OSSL_LIB_CTX* context) {
    for (OSSL_PROVIDER* const provider : providers) OSSL_PROVIDER_unload(provider);
    OSSL_LIB_CTX_free(context);
  });
}

}  // namespace reelfs
