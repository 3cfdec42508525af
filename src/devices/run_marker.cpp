#include "devices/run_marker.h"

#include "formats/characters.h"
#include "runtime/clock.h"
#include "runtime/whole_file.h"

namespace freezeframe::devices {
namespace {

constexpr std::string_view extension = ".running";

}  // namespace

RunMarker::RunMarker(const std::vector<std::filesystem::path>& folders, Instant began)
    : folder_(folders.back()), began_(began) {
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& path : RunFile::all_in(folder, extension)) take_up(path);
  }
}

void RunMarker::take_up(const std::filesystem::path& path) {
  std::optional<RunFile> file = RunFile::take_up(path);
  if (!file) return;
  const std::string marker = read_whole_file(path).value_or("");
  const Instant from =
      gateway::decode_marker(formats::as_bytes(marker), real_now()).value_or(file->made_at());
  lost_from_ = std::min(lost_from_.value_or(from), from);
  inherited_.push_back(std::move(*file));
}

void RunMarker::remove_inherited() {
  for (RunFile& file : std::exchange(inherited_, {})) file.remove();
}

// A change needs no sync, since an older statement only makes the span longer.
Result<> RunMarker::state(gateway::Statement statement) {
  if (!own_.descriptor) own_ = TRY(RunFile::create(folder_, extension));
  const Bytes marker = gateway::encode_marker(began_, statement);
  const int file = own_.descriptor.get();
  const std::size_t from = synced_ ? gateway::marker_changes_from : 0;
  if (::pwrite(file, &marker[from], marker.size() - from, static_cast<off_t>(from)) < 0)
    return fail_errno("write", own_.path.string());
  if (!synced_ && ::fdatasync(file) != 0) return fail_errno("sync", own_.path.string());
  synced_ = true;
  return {};
}

void RunMarker::remove() {
  own_.remove();
  std::ignore = sync_names_in(folder_);
}

}  // namespace freezeframe::devices
