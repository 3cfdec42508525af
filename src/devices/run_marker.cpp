#include "devices/run_marker.h"

#include <set>

#include "client/gateway_spool.h"

namespace freezeframe::devices {
namespace {

using gateway::MarkerFiles;

std::vector<std::string> names_on(Disk& disk) {
  return disk.list("").value_or(std::vector<std::string>());
}

}  // namespace

// A run holds its marker, so its witness stands for it only if it has left none.
void RunMarker::take_up_markers() {
  const std::vector<std::string> names = names_on(disk_);
  std::set<std::string> stems;
  for (const char* kind : {MarkerFiles::running, MarkerFiles::stopped, MarkerFiles::witness}) {
    for (const std::string& name : names) {
      const std::string stem = name.substr(0, name.rfind('.') + 1);
      if (name == stem + kind && stems.insert(stem).second && disk_.take(name))
        take_up_marker(stem);
    }
  }
}

void RunMarker::take_up_marker(const std::string& stem) {
  const MarkerFiles files(disk_, stem);
  gateway::LastMarkers last = files.read(names_on(disk_), opened_);
  if (last.killed && !last.killed->safe_through) last.killed->safe_through = made_at(stem);
  add_to_lost_span(last.lost_from([this](const std::string& name) {
    const Result<std::shared_ptr<File>> file = disk_.open(name);
    return file ? (*file)->size().value_or(0) : 0;
  }));
  if (last.read) inherited_.push_back(files);
}

std::vector<EntryFile> RunMarker::take_up_files(std::string_view kind, Now now,
                                                const EntryFile::Take& take,
                                                const std::function<void()>& on_end) {
  std::vector<EntryFile> files;
  for (const std::string& name : names_on(disk_)) {
    if (name.substr(name.rfind('.') + 1) != kind || !disk_.take(name)) continue;
    Result<EntryFile> file = EntryFile::take_up(disk_, name, now, take);
    if (!file) {
      gateway::log_spool_failure(file.error());
      continue;
    }
    on_end();
    if (file->damaged()) add_to_lost_span(file->heard_after(now));
    files.push_back(std::move(*file));
  }
  return files;
}

std::optional<Instant> RunMarker::lost_from(Now now) const {
  if (lost_from_ == end_of_time) return std::nullopt;
  const Duration step = gateway::machine_start_by(now) - gateway::machine_start_by(opened_);
  return lost_from_ + std::min(step, 0ns);
}

Result<> RunMarker::state(gateway::Statement statement, Now now) {
  statement.safe_through = std::min(statement.safe_through, lost_from(now).value_or(end_of_time));
  const Instant began = began_.value_or(statement.safe_through);
  const bool is_whole = std::exchange(stated_, std::nullopt).has_value();
  TRY(is_whole ? own_.update(began, statement) : own_.put(began, statement));
  began_ = began;
  stated_ = std::move(statement);
  for (const MarkerFiles& former : std::exchange(inherited_, {})) std::ignore = former.remove();
  return {};
}

void RunMarker::close() {
  if (lost_from_ == end_of_time && began_ && stated_) std::ignore = own_.stop(*began_, *stated_);
}

}  // namespace freezeframe::devices
