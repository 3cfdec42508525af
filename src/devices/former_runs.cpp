#include "devices/former_runs.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/codec.h"
#include "client/catalog_copy.h"
#include "client/gateway_spool.h"
#include "devices/timing.h"
#include "devices/waiting_files.h"
#include "formats/characters.h"
#include "gateway/spool/spool.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::devices {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view run_extension = ".run";

std::string full_path(const fs::path& path) {
  std::error_code error;
  const fs::path full = fs::weakly_canonical(fs::absolute(path, error), error);
  return error ? path : full;
}

std::string hash_of(const std::string& text) {
  return fmt::format("{:016x}", checksum(formats::as_bytes(text)));
}

void log_failure(const Result<>& done) {
  if (!done) gateway::log_spool_failure(done.error());
}

bool has_ended_by(const Descriptor& note, Uptime deadline) {
  while (::flock(note.get(), LOCK_EX | LOCK_NB) != 0) {
    if (steady_now() >= deadline) return false;
    std::this_thread::sleep_for(timing::listen_every);
  }
  return true;
}

}  // namespace

fs::path FormerRuns::Run::waiting_folder() const {
  return fs::path(spool) / ("waiting-" + hash_of(fmt::format("{}/{}/{}", cluster, dataset, slot)));
}

// A note is named by all but its file, so a slot that another file has used since is that file's.
FormerRuns::FormerRuns(const GatewaySettings& settings, std::string cluster)
    : own_{fs::absolute(settings.file).lexically_normal(),
           full_path(settings.spool),
           std::move(cluster),
           settings.dataset,
           settings.slot,
           settings.gateway} {
  const Uptime stopped_by = steady_now() + timing::stop_awaited;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(settings.state_folder, error)) {
    if (entry.path().extension() != run_extension) continue;
    const Descriptor note(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    const std::string text = read_whole_file(entry).value_or("");
    Result<Run> run = deserialize<Run>(formats::as_bytes(text));
    if (!run || run->file != own_.file) continue;
    // It may be stopping. What it leaves in this run's own folders is found whenever it ends.
    const bool is_elsewhere = continues(*run) && run->waiting_folder() != own_.waiting_folder();
    if (has_ended_by(note, is_elsewhere ? stopped_by : long_ago))
      former_.push_back(std::move(*run));
  }
  look_for_spools();
  const std::string name = hash_of(own_.waiting_folder().string() + own_.gateway);
  log_failure(leave_note(settings.state_folder / (name + std::string(run_extension))));
}

// A run makes its waiting folder before it hears anything, and its folder of records before it
// copies the catalogue. The latter goes only when a later run has made its own.
void FormerRuns::look_for_spools() {
  bool noted = false;
  bool has_records_folder = false;
  const auto look_at = [&](const Run& run) {
    std::error_code error;
    left_no_spool_ = left_no_spool_ && !fs::exists(run.waiting_folder(), error);
    had_dataset_ = had_dataset_ || gateway::has_catalog_copy(run.options(), run.cluster);
    has_records_folder = has_records_folder ||
                         fs::exists(gateway::spool_stem(run.options(), run.cluster) + "-0", error);
  };
  look_at(own_);
  for (const Run& run : former_) {
    if (!continues(run)) continue;
    look_at(run);
    noted = true;
  }
  spool_was_removed_ = (noted && left_no_spool_) || (had_dataset_ && !has_records_folder);
}

bool FormerRuns::was_killed_elsewhere() const {
  return std::ranges::any_of(former_, [this](const Run& run) {
    const fs::path folder = gateway::spool_stem(run.options(), run.cluster) + "-0";
    std::error_code error;
    return run.cluster != own_.cluster && fs::exists(folder / gateway::MarkerFiles::running, error);
  });
}

Result<> FormerRuns::leave_note(const fs::path& path) {
  const Bytes note = serialize(own_);
  if (read_whole_file(path).value_or("") != formats::as_text(note)) {
    TRY(make_folders(path.parent_path()));
    TRY(replace_whole_file(path, formats::as_text(note)));
  }
  lock_ = Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock_ || ::flock(lock_.get(), LOCK_SH) != 0) return fail_errno("lock", path.string());
  return {};
}

bool FormerRuns::continues(const Run& former) const {
  return former.cluster == own_.cluster && former.dataset == own_.dataset;
}

std::set<std::string> FormerRuns::gateways() const {
  std::set<std::string> names{own_.gateway};
  for (const Run& run : former_) {
    if (continues(run)) names.insert(run.gateway);
  }
  return names;
}

std::vector<fs::path> FormerRuns::waiting_folders() const {
  std::vector<fs::path> folders;
  for (const Run& run : former_) {
    if (continues(run)) folders.push_back(run.waiting_folder());
  }
  folders.push_back(own_.waiting_folder());
  return folders;
}

void FormerRuns::take_over_spools() const {
  for (const Run& run : former_) {
    if (continues(run) && run.waiting_folder() != own_.waiting_folder())
      log_failure(gateway::take_over_spool(run.options(), own_.options(), own_.cluster));
  }
}

std::vector<std::string> FormerRuns::describe_unsent() const {
  std::set<std::string> spools{own_.spool};
  for (const Run& run : former_) spools.insert(run.spool);
  std::vector<std::string> sentences;
  for (const std::string& spool : spools) {
    std::vector<fs::path> folders = gateway::unused_spools(spool);
    std::ranges::copy(WaitingFiles::unused_folders(spool), std::back_inserter(folders));
    std::ranges::transform(folders, std::back_inserter(sentences), gateway::describe_unused_spool);
  }
  return sentences;
}

}  // namespace freezeframe::devices
