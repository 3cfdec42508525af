#include "history/repair/scrubber.h"

#include "base/check.h"
#include "history/timing.h"
#include "log/twin_file.h"

namespace freezeframe::storage {
namespace {

// 32 MB/s: a week for 20 TB.
Duration time_for(std::uint64_t bytes) { return 10ms + 30ns * bytes; }

constexpr std::size_t log_step_bytes = 1 << 20;

struct FileCheck {
  Instant through;
  std::uint64_t bytes = 0;
  std::optional<FileRef> damaged;
};

// The tier's own rounds see whether it really has a file that is not here.
bool is_for_the_tier(const Folder& folder, const FileRef& ref) {
  return folder.tier && is_absent(folder, ref.name);
}

// Checks the first block or leaf that reaches past `after`, and any index that starts with it.
FileCheck check_after(const Tree& tree, std::vector<FileRef> files, Instant after) {
  FileCheck check{tree.base().at()};
  while (!files.empty()) {
    const auto next = std::ranges::find_if(
        files, [&](const FileRef& ref) { return ref.to > after && tree.base().keeps(ref); });
    if (next == files.end()) break;
    const FileRef ref = *next;
    check.through = ref.to;
    if (is_for_the_tier(tree.folder(), ref)) break;
    const bool unchecked = ref.from >= after || !ref.has_children();
    if (unchecked) check.bytes += ref.size;
    Result<TreeFile> file = TreeFile::open(tree.folder(), ref);
    if (!file || (unchecked && !TreeFile::check(tree.folder(), ref))) {
      if (!is_for_the_tier(tree.folder(), ref)) check.damaged = ref;
      break;
    }
    files = file->contents().children;
  }
  return check;
}

Result<> check_small_files(const Folder& folder) {
  const auto [twin, base] = TwinFile(folder, base_name).names();
  for (const std::string& name : {std::string(vote_name), twin, base}) {
    const Result<Bytes> bytes = folder.read(name);
    if (bytes && !unwrap(*bytes)) {
      return fail(ErrorCode::damaged, "{}: its checksum does not match", folder.path_of(name));
    }
  }
  return {};
}

}  // namespace

Uptime Scrubber::on_turn(Now now) {
  if (job_) return never;
  // The log has only just been read, and a restart has more pressing work.
  if (!due_) pause_ = timing::slow_tick;
  if (pause_ > 0ns) due_ = now.steady + std::exchange(pause_, 0ns);
  if (now.steady < *due_) return *due_;

  if (!pass_ends_) pass_ends_ = store_.base->at();
  if (checked_through_ < *pass_ends_) {
    check_next_file(store_.base->roots, checked_through_);
  } else if (const Rollups& rollups = store_.base->rollups;
             rollups_checked_through_ < std::min(*pass_ends_, rollups.through)) {
    check_next_file(rollups.roots, rollups_checked_through_);
  } else if (!check_next_late_file() && !check_next_batches()) {
    checked_through_ = rollups_checked_through_ = beginning_of_time;
    late_checked_.reset();
    pass_ends_.reset();
    stream_ = {};
    job_ = true;
    store_.jobs.run(
        Lane::upkeep, [folder = store_.folder] { return check_small_files(folder); },
        [this](const Result<>& checked) {
          job_ = false;
          pause_ = store_.shape.scrub_rest;
          if (!checked) store_.on_failed(checked.error());
        });
  }
  return never;
}

void Scrubber::check_next_file(const std::vector<FileRef>& roots, Instant& checked_through) {
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [tree = store_.tree(), roots, after = checked_through] {
        return check_after(tree, roots, after);
      },
      [this, &checked_through, adoptions = store_.adoptions](const FileCheck& check) {
        job_ = false;
        pause_ = time_for(check.bytes);
        if (check.damaged && store_.may_have_dropped(*check.damaged, adoptions)) return;
        checked_through = check.through;
        if (!check.damaged) return;
        RARE_PATH("the scrubber finds a damaged file");
        on_damaged_(*check.damaged);
      });
}

// In order of name, since the list changes meanwhile.
bool Scrubber::check_next_late_file() {
  std::optional<FileRef> next;
  for (const LateRef& late : store_.base->late.files) {
    if (late.file.name > late_checked_ && (!next || late.file.name < next->name)) next = late.file;
  }
  if (!next) return false;
  late_checked_ = next->name;
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.all_files(), file = *next] {
        const Result<> checked = TreeFile::check(folder, file);
        return is_for_the_tier(folder, file) ? Result<>() : checked;
      },
      [this, file = *next, adoptions = store_.adoptions](const Result<>& checked) {
        job_ = false;
        pause_ = time_for(file.size);
        if (checked || store_.may_have_dropped(file, adoptions)) return;
        RARE_PATH("the scrubber finds a damaged file of the late log");
        on_damaged_(file);
      });
  return true;
}

bool Scrubber::check_next_batches() {
  const auto& streams = store_.index.streams();
  for (auto found = streams.lower_bound(stream_); found != streams.end(); ++found) {
    const auto& [stream, state] = *found;
    if (std::exchange(stream_, stream) != stream) {
      number_ = 0;
      last_number_ = state.held.count;
    }
    std::vector<BatchRef> batches = store_.index.slice(
        stream, number_ + 1, std::min(last_number_, state.held.count), log_step_bytes);
    if (batches.empty()) continue;
    number_ = batches.back().number;
    job_ = true;
    store_.jobs.run(
        Lane::upkeep,
        [batches = std::move(batches)]() -> Result<> {
          for (const BatchRef& batch : batches) TRY(read_entry(batch.place));
          return {};
        },
        [this](const Result<>& checked) {
          job_ = false;
          pause_ = time_for(log_step_bytes);
          if (!checked) store_.on_failed(checked.error());
        });
    return true;
  }
  return false;
}

}  // namespace freezeframe::storage
