#include "tier/round.h"

#include "base/check.h"
#include "history/reading/remote_files.h"
#include "tier/capture.h"

namespace freezeframe::tier {

Witness Round::witness() const {
  const auto is_elsewhere = [this](NodeId node) {
    const Manifest::Claim* claim = objects.manifest().claim_of(node);
    return claim != nullptr && claim->host != in.host;
  };
  const auto has_claim = [this](NodeId node) {
    return objects.manifest().claim_of(node) != nullptr;
  };
  const bool on_one_host = std::ranges::count_if(in.replicas, has_claim) > 1 &&
                           std::ranges::none_of(in.replicas, is_elsewhere);
  return on_one_host ? Witness::another_node : Witness::another_host;
}

Duration Round::wait_for_others() const {
  return in.timing.stagger() * (std::ranges::find(in.replicas, in.node) - in.replicas.begin());
}

void Round::note_trouble(std::string trouble) {
  if (out.status.trouble.empty()) out.status.trouble = std::move(trouble);
}

Result<bool> Round::attempt(const FileRef& file, const std::function<Result<bool>()>& work) {
  // Each failure may have taken a timeout, and other groups wait for their turn.
  constexpr int failed_files_max = 4;
  if (objects.failing.rests(file.name, in.now)) return false;
  Result<bool> done = work();
  if (done || failed_files_ == failed_files_max || !is_of_one_key(*objects.store, done.error()))
    return done;
  RARE_PATH("tier: a failing file is passed over");
  ++failed_files_;
  objects.failing.note(file.name,
                       fmt::format("it fails for the object {} ({})", objects.home.key_of(file),
                                   done.error().message),
                       in.now, in.timing);
  return false;
}

bool Round::is_absent(const FileRef& file) const {
  const Result<std::shared_ptr<File>> opened = open(file);
  return !opened && opened.error().code == ErrorCode::not_found;
}

bool Round::was_evicted(const FileRef& file) const {
  Instant made = file.is_rollup() ? end_of_time : std::max(file.from, file.to);
  for (const storage::LateRef& late : in.base->late.files) {
    if (late.file.name == file.name) made = late.logged.greatest;
  }
  if (!objects.manifests.exists() && made <= evictable_through) return true;
  return made <= in.evict_through && made <= objects.manifest().whole_base();
}

void Round::note_missing(const FileRef& file) {
  (was_evicted(file) ? out.damaged_in_tier : out.damaged).push_back(file);
}

// A file that the base has dropped since a capture is still open there.
Result<std::shared_ptr<File>> Round::open(const FileRef& file) const {
  for (const auto& capture : in.captures) {
    const auto held = capture->late_files.find(file.name);
    if (held != capture->late_files.end()) return held->second;
  }
  return storage::open_file(in.files, file);
}

std::optional<Bytes> Round::read_local(const FileRef& file) {
  constexpr std::size_t room_for_a_write_id = 32;
  Bytes bytes(file.size + room_for_a_write_id);
  bytes.resize(file.size);
  const Result<std::shared_ptr<File>> opened = open(file);
  if (opened && storage::read_exactly(**opened, 0, bytes) && storage::TreeFile::check(file, bytes))
    return bytes;
  out.damaged.push_back(file);
  return std::nullopt;
}

std::optional<std::vector<FileRef>> Round::children_of(const FileRef& file) {
  if (!file.has_children()) return std::vector<FileRef>();
  if (const auto index = storage::TreeFile::open(in.files, file)) return index->contents().children;
  out.damaged.push_back(file);
  return std::nullopt;
}

}  // namespace freezeframe::tier
