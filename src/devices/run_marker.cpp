#include "devices/run_marker.h"

#include <fcntl.h>

#include "devices/entry_file.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::devices {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view running_extension = ".running";
constexpr std::string_view stopped_extension = ".stopped";

// As the spool's: an empty file that is made after its marker, and removed before it.
constexpr std::string_view witness_extension = ".witness";

fs::path beside(fs::path path, std::string_view kind) { return path.replace_extension(kind); }

bool is_there(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error);
}

// In this order, no run that starts or ends meanwhile seems to have lost its marker.
bool lacks_its_marker(const fs::path& witness) {
  return !is_there(beside(witness, running_extension)) &&
         !is_there(beside(witness, stopped_extension)) && is_there(witness);
}

void remove_marker(RunFile& marker) {
  if (!marker.descriptor) return;
  if (::unlink(beside(marker.path, witness_extension).c_str()) == 0)
    std::ignore = sync_names_in(marker.path.parent_path());
  marker.remove();
}

std::uint64_t size_in(const std::vector<fs::path>& folders, const std::string& name) {
  for (const fs::path& folder : folders) {
    std::error_code error;
    if (const std::uint64_t size = fs::file_size(folder / name, error); !error) return size;
  }
  return 0;
}

}  // namespace

RunMarker::RunMarker(const std::vector<fs::path>& folders, Now now)
    : folder_(folders.back()), opened_(now) {
  take_up_ended(folders);
}

void RunMarker::take_up_ended(const std::vector<fs::path>& folders) {
  for (const std::string_view kind : {running_extension, stopped_extension}) {
    for (const fs::path& path : RunFile::all_in(folders, kind)) take_up(path, folders);
  }
  for (const fs::path& path : RunFile::all_in(folders, witness_extension)) {
    if (lacks_its_marker(path)) take_up(path, folders);  // As a marker that is empty.
  }
}

void RunMarker::take_up(const fs::path& path, const std::vector<fs::path>& folders) {
  std::optional<RunFile> file = RunFile::take_up(path);
  if (!file || !seen_.insert(path).second) return;
  const std::string bytes = read_whole_file(path).value_or("");
  gateway::Marker marker = gateway::decode_marker(formats::as_bytes(bytes), opened_);
  if (!gateway::is_whole(marker) && is_there(beside(path, witness_extension)))
    add_to_lost_span(gateway::any_time);
  marker.safe_through = marker.safe_through.value_or(file->made_at());
  const auto size_of = [&](const std::string& name) { return size_in(folders, name); };
  add_to_lost_span(marker.lost_from(path.extension() == running_extension, size_of));
  inherited_.push_back(std::move(*file));
}

void RunMarker::add_to_lost_span(Instant from) { lost_from_ = std::min(lost_from_, from); }

std::optional<Instant> RunMarker::lost_from(Now now) const {
  if (lost_from_ == end_of_time) return std::nullopt;
  const Duration step = gateway::machine_start_by(now) - gateway::machine_start_by(opened_);
  return lost_from_ + std::min(step, 0ns);
}

// A change needs no sync, since an older statement only makes the span longer.
Result<> RunMarker::state(gateway::Statement statement, Now now) {
  written_ = false;
  if (!own_.descriptor) own_ = TRY(RunFile::create(folder_, running_extension));
  statement.safe_through = std::min(statement.safe_through, lost_from(now).value_or(end_of_time));
  if (!synced_) began_ = statement.safe_through;
  const Bytes marker = gateway::encode_marker(began_, statement);
  const int file = own_.descriptor.get();
  for (std::size_t from = synced_ ? gateway::marker_changes_from : 0; from < marker.size();) {
    const ssize_t size =
        ::pwrite(file, &marker[from], marker.size() - from, static_cast<off_t>(from));
    if (size < 0) return fail_errno("write", own_.path.string());
    from += size;
  }
  if (!synced_) {
    if (::fdatasync(file) != 0) return fail_errno("sync", own_.path.string());
    const fs::path witness = beside(own_.path, witness_extension);
    if (!Descriptor(::open(witness.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)))
      return fail_errno("create", witness.string());
  }
  synced_ = written_ = true;
  lists_files_ = !statement.files.empty();
  for (RunFile& former : std::exchange(inherited_, {})) remove_marker(former);
  return {};
}

void RunMarker::close() {
  if (lost_from_ != end_of_time || !written_) return;
  if (!lists_files_) {
    remove_marker(own_);
  } else if (::fdatasync(own_.descriptor.get()) == 0) {
    ::rename(own_.path.c_str(), beside(own_.path, stopped_extension).c_str());
  }
  std::ignore = sync_names_in(folder_);
}

}  // namespace freezeframe::devices
