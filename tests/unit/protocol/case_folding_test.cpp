#include "protocol/case_folding.h"

#include <gtest/gtest.h>

#include <boost/locale/utf.hpp>

#include "protocol/name_hash.h"

namespace reelfs {
namespace {

TEST(CaseFoldingTest, FoldsLettersAndKeepsInvalidBytes) {
  EXPECT_EQ(fold_case("Shot_ÄÉ.EXR"), "shot_äé.exr");
  EXPECT_EQ(fold_case("ΣςЖǅ𐐀ßİ漢"), "σσжǆ𐐨ßİ漢");
  EXPECT_EQ(fold_case("\xC3Z\xC1\x81\xED\xA0\x80\xFFZ\xE2\x84"),
            "\xC3z\xC1\x81\xED\xA0\x80\xFFz\xE2\x84");
}

// Stored directories become unreadable if the mapping changes. The checksum is from Python 3.11.
TEST(CaseFoldingTest, MappingIsThatOfUnicode14) {
  namespace utf = boost::locale::utf;
  std::string text;
  for (utf::code_point code_point = 0; code_point < 0x110000; ++code_point) {
    if (utf::is_valid_codepoint(code_point))
      utf::utf_traits<char>::encode(code_point, std::back_inserter(text));
  }
  EXPECT_EQ(compute_crc32c(fold_case(text)), 0xB60646CU);
}

TEST(CaseFoldingTest, FoldedHashEqualsTheCaseSensitiveHashOfTheLowercaseName) {
  const HashKey key{1, 2, 3};
  const NameHash expected = compute_name_hash(key, NameHashVersion::kCaseSensitive, "ä.exr.tmp");
  EXPECT_EQ(compute_name_hash(key, NameHashVersion::kCaseFolded, "Ä.Exr.TMP"), expected);
  EXPECT_NE(compute_name_hash(key, NameHashVersion::kCaseSensitive, "Ä.Exr.TMP"), expected);
}

}  // namespace
}  // namespace reelfs
