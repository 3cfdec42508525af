#include "devices/run_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "formats/characters.h"
#include "runtime/clock.h"
#include "runtime/files/shared_memory.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::devices {

namespace fs = std::filesystem;

RunTrace::RunTrace(const fs::path& cluster_file, const fs::path& folder) {
  const Result<fs::path> notes = boot_folder_of(cluster_file);
  if (!notes) return;
  running_ = *notes / fmt::format("{:016x}.run", checksum(formats::as_bytes(folder.native())));
  unmarked_ = fs::path(running_).replace_extension(".unmarked");
  std::error_code error;
  expects_a_spool_ = fs::exists(running_, error);
  std::ignore = replace_whole_file(running_, "");

  Bytes began(sizeof(Instant));
  if (const std::string text = read_whole_file(unmarked_).value_or("");
      text.size() == began.size()) {
    unmarked_from_ =
        std::clamp(load<Instant>(formats::as_bytes(text).data()), Instant{}, wall_now());
    return;
  }
  store(began.data(), wall_now());
  std::ignore = replace_whole_file(unmarked_, formats::as_text(began));
}

void RunTrace::on_marked() {
  std::error_code error;
  if (!unmarked_.empty()) fs::remove(std::exchange(unmarked_, {}), error);
}

void RunTrace::close(bool keeps_frames) {
  on_marked();
  std::error_code error;
  if (!running_.empty() && !keeps_frames) fs::remove(running_, error);
}

}  // namespace freezeframe::devices
