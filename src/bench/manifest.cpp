#include "bench/manifest.h"

#include <map>
#include <sstream>

namespace reelfs::bench {
namespace {

constexpr std::string_view kManifestHeader = "reelfs-bench-manifest 1";

}  // namespace

Result<std::unique_ptr<ManifestWriter>> ManifestWriter::create_manifest(const std::string& path) {
  auto writer = std::make_unique<ManifestWriter>();
  writer->stream_.open(path);
  writer->stream_ << kManifestHeader << '\n' << std::flush;
  if (!writer->stream_) return make_error(ErrorCode::kIoError, "cannot write manifest {}", path);
  return writer;
}

Status ManifestWriter::append_frame(const Frame& frame) {
  const std::string line = fmt::format("{} {} {} {} {}\n", frame.entry.directory, frame.entry.name,
                                       frame.size, frame.seed, frame.version);
  const std::scoped_lock lock(mutex_);
  stream_ << line << std::flush;
  if (!stream_) return make_error(ErrorCode::kIoError, "cannot append to the manifest");
  return {};
}

Result<std::vector<Frame>> read_manifest(const std::string& path) {
  std::ifstream stream(path);
  std::string line;
  if (!std::getline(stream, line) || line != kManifestHeader) {
    return make_error(ErrorCode::kInvalidArgument, "{} is unreadable or does not start with '{}'",
                      path, kManifestHeader);
  }
  std::vector<Frame> frames;
  std::map<uint64_t, size_t> index_by_seed;
  // A last line without a newline was cut off by a kill and is ignored.
  for (size_t line_number = 2; std::getline(stream, line) && !stream.eof(); ++line_number) {
    Frame frame;
    std::istringstream fields(line);
    fields >> frame.entry.directory.value >> frame.entry.name >> frame.size >> frame.seed >>
        frame.version;
    if (!fields) {
      return make_error(ErrorCode::kCorruptData, "line {} of {} is malformed", line_number, path);
    }
    const auto [position, is_new] = index_by_seed.emplace(frame.seed, frames.size());
    if (is_new) frames.emplace_back();
    frames[position->second] = std::move(frame);
  }
  return frames;
}

}  // namespace reelfs::bench
