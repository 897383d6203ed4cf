#include <fcntl.h>

#include "bench/system_calls.h"
#include "bench/task/task_phases.h"

namespace reelfs::bench {
namespace {

constexpr size_t kLogLinesPerFrame = 10;
constexpr uint64_t kLogLineSize = 100;
constexpr uint64_t kFrameHeaderSize = 1024;
constexpr uint64_t kFrameWriteSize = 16 << 10;

std::string get_log_name(const TaskOutput& output) { return output.name_prefix + ".log"; }

std::string get_frame_name(const TaskOutput& output, size_t frame) {
  return fmt::format("{}.{:04}.exr", output.name_prefix, frame);
}

class OutputWriter {
 public:
  OutputWriter(TaskCalls& calls, const TaskOutput& output) : calls_(calls), output_(output) {}

  Status write_files() {
    RETURN_IF_ERROR(calls_.check_shot_location(output_.shot));
    const std::string name = get_log_name(output_);
    ASSIGN_OR_RETURN(OutputFile log,
                     calls_.time_phase(Metric::kLog, [&] { return create_file(name, O_APPEND); }));
    FileContent content{output_.content_seed, 0};
    for (size_t frame = 0; frame < kFramesPerTask; ++frame) {
      const uint64_t offset =
          std::exchange(content.size, content.size + (kLogLinesPerFrame * kLogLineSize));
      RETURN_IF_ERROR(calls_.time_phase(
          Metric::kLog, [&] { return write_content(log, content, offset, kLogLineSize); }));
      RETURN_IF_ERROR(calls_.time_phase(Metric::kFrames, [&] { return publish_frame(frame); }));
    }
    RETURN_IF_ERROR(calls_.time_phase(Metric::kLog, [&] { return close_file(log); }));
    calls_.get_tree().record_output(output_.shot, name, content);
    return {};
  }

 private:
  struct OutputFile {
    FileDescriptor descriptor;
    std::string path;
  };

  Result<OutputFile> create_file(const std::string& name, int flags) {
    OutputFile file;
    RETURN_IF_ERROR(calls_.call_in_shot(output_.shot, [&](const std::string& directory) -> Status {
      file.path = directory + '/' + name;
      ASSIGN_OR_RETURN(file.descriptor,
                       open_descriptor(file.path, O_WRONLY | O_CREAT | O_TRUNC | flags));
      return {};
    }));
    return file;
  }

  Status close_file(OutputFile& file) {
    return calls_.time_call(
        1, [&] { return close_descriptor(std::move(file.descriptor), file.path); });
  }

  Status write_data(const OutputFile& file, std::string_view data) {
    calls_.get_report().written_bytes += data.size();
    return calls_.time_call(1, [&] { return write_descriptor(file.descriptor, file.path, data); });
  }

  // Writes `content` from `offset` on, at the descriptor's position.
  Status write_content(const OutputFile& file, FileContent content, uint64_t offset,
                       uint64_t write_size) {
    while (offset < content.size) {
      const Bytes block = calls_.get_tree().get_pattern().get_block(content, offset);
      const std::string_view data = block.get_view().substr(0, write_size);
      RETURN_IF_ERROR(write_data(file, data));
      offset += data.size();
    }
    return {};
  }

  // The header has the offsets of the scan lines, so it is blank until they are written.
  Status write_frame(OutputFile& file, FileContent content, InodeId& inode) {
    ASSIGN_OR_RETURN(const FileInfo info, calls_.time_call(1, [&] {
      return stat_descriptor(file.descriptor, file.path);
    }));
    if (info.size != 0)
      return make_error(kWrongAnswer, "{} has size {} after O_TRUNC", file.path, info.size);
    inode = info.inode;
    const FileContent header{content.seed, std::min(kFrameHeaderSize, content.size)};
    RETURN_IF_ERROR(write_data(file, std::string(header.size, '\0')));
    RETURN_IF_ERROR(write_content(file, content, header.size, kFrameWriteSize));
    if (lseek(file.descriptor.get_value(), 0, SEEK_SET) != 0)
      return make_system_error("seek in", file.path);
    RETURN_IF_ERROR(write_content(file, header, 0, kFrameWriteSize));
    return close_file(file);
  }

  Status publish_frame(size_t frame) {
    const FileContent content{mix_seeds(output_.content_seed, frame), output_.frame_size};
    const std::string name = get_frame_name(output_, frame);
    const std::string temporary_name = fmt::format("{}.{:04}.{:08x}.temp.exr", output_.name_prefix,
                                                   frame, static_cast<uint32_t>(content.seed));
    const auto rename = [&](const std::string& directory) {
      return rename_path(directory + '/' + temporary_name, directory + '/' + name);
    };
    PublishSample sample{.directory = calls_.get_tree().get_output_inode(output_.shot),
                         .is_name_derived = true};
    ASSIGN_OR_RETURN(OutputFile file, TaskCalls::add_duration(sample.create_duration, [&] {
                       return create_file(temporary_name, 0);
                     }));
    RETURN_IF_ERROR(TaskCalls::add_duration(
        sample.write_duration, [&] { return write_frame(file, content, sample.inode); }));
    RETURN_IF_ERROR(TaskCalls::add_duration(
        sample.rename_duration, [&] { return calls_.call_in_shot(output_.shot, rename); }));
    calls_.get_tree().record_output(output_.shot, name, content);
    calls_.get_report().publishes.push_back(sample);
    return {};
  }

  TaskCalls& calls_;
  const TaskOutput& output_;
};

Status delete_output_file(TaskCalls& calls, size_t shot, const std::string& name) {
  RETURN_IF_ERROR(calls.call_in_shot(
      shot, [&](const std::string& directory) { return unlink_path(directory + '/' + name); }));
  calls.get_tree().record_output(shot, name, std::nullopt);
  return {};
}

}  // namespace

Status write_task_output(TaskCalls& calls, const TaskOutput& output) {
  return OutputWriter(calls, output).write_files();
}

Status delete_task_output(TaskCalls& calls, const TaskOutput& output) {
  for (size_t frame = 0; frame < kFramesPerTask; ++frame)
    RETURN_IF_ERROR(delete_output_file(calls, output.shot, get_frame_name(output, frame)));
  return delete_output_file(calls, output.shot, get_log_name(output));
}

}  // namespace reelfs::bench
