#include "tier/evictor.h"

#include "base/check.h"
#include "history/late/late_index.h"
#include "history/reading/remote_files.h"
#include "history/repair/strays.h"

namespace freezeframe::tier {
namespace {

using namespace storage;

// Looking at a file of the disk counts as this much, so a round looks at 4,000.
constexpr std::uint64_t bytes_per_look = 16 << 10;

// New entries are merged with the last files of their kind, whose sizes double from one to the
// next.
bool may_grow(const LateRef& file, std::span<const LateRef> all) {
  constexpr int merged_max = 7;
  int later = 0;
  for (const LateRef& each : all.subspan(static_cast<std::size_t>(&file - all.data()) + 1)) {
    if (each.shown != file.shown) continue;
    if (++later == merged_max || 2 * each.weight > file.weight) return false;
  }
  return true;
}

}  // namespace

// An index leaves after its children and comes back before them. So whatever is on the disk can be
// found without the tier.
class Evictor::Walk {
 public:
  // Of a file and all that is kept beneath it.
  struct Found {
    bool any_local = false;
    bool any_absent = false;
    std::uint64_t local_bytes = 0;

    void add(const Found& other) {
      any_local |= other.any_local;
      any_absent |= other.any_absent;
      local_bytes += other.local_bytes;
    }
  };

  Walk(Evictor& evictor, Round& round, Uploader& uploader, bool uses_tier)
      : own_(evictor),
        round_(round),
        uploader_(uploader),
        uses_tier_(uses_tier),
        budget_(round.out) {}

  Result<> visit_all() {
    Found all;
    for (const FileRef& root : round_.in.base->roots) all.add(TRY(visit(root)));
    for (const LateRef& late : round_.in.base->late.files) all.add(TRY(visit(late)));
    for (const FileRef& root : round_.in.base->rollups.roots) all.add(TRY(visit(root)));
    round_.out.status.has_all_files = !all.any_absent;
    if (saw_everything_) round_.out.status.local_bytes = all.local_bytes;
    return {};
  }

  Result<Found> visit(const FileRef& file) {
    // A long summary reads a little of thousands of rollups, so they stay on the nodes.
    const Instant limit = file.is_rollup() ? beginning_of_time : round_.in.evict_through;
    if (file.is_late())
      return visit(file, logged_in(file).least <= limit, logged_in(file).greatest <= limit);
    return visit(file, file.from < limit, file.to <= limit && !has_entries(file));
  }

  Result<Found> visit(const LateRef& late) {
    if (late.is_index()) return visit(late.file);
    // The next block may merge a small one, and rewriting the log should not need the tier.
    const bool is_old = late.logged.greatest <= round_.in.evict_through &&
                        !may_grow(late, round_.in.base->late.files);
    return visit(late.file, is_old, is_old);
  }

  // Returns whether the file is gone from the disk.
  Result<bool> evict(const FileRef& file) {
    GroupObjects& objects = round_.objects;
    if (!may_evict() || objects.manifest().awaits_reading(file.name) ||
        !always_kept_.covers_span_of(file) || !budget_.allows_more()) {
      return false;
    }
    budget_.spend_a_request();
    return round_.attempt(file, [&]() -> Result<bool> {
      const auto found = TRY(objects.find(file, Witness::another_host));
      if (found && TRY(check_object(round_, *found, file))) return remove(file);
      TRY(uploader_.upload(round_, file));
      return false;
    });
  }

  bool got_anywhere() const { return moved_; }

 private:
  // A replica with no claim may be unable to read the tier, and could then copy from nobody.
  bool may_evict() const {
    return uses_tier_ && round_.is_keeper && round_.witness() == Witness::another_host &&
           round_.objects.manifest().has_claims_of(round_.in.replicas);
  }

  // Such a block is read when it expires, and what that finds must not depend on the tier.
  bool has_entries(const FileRef& file) const {
    return file.rejected != TimeSpan() && file.to > round_.in.base->late.through;
  }

  // The uploader has yet to get to any other, and must do so in its own order.
  bool is_uploaded(const FileRef& file) const {
    return beneath_stored_ || uploader_.has_stored(file);
  }

  Result<Found> visit(const FileRef& file, bool partly_old, bool is_old) {
    if (!round_.in.base->keeps(file)) return Found{};
    const auto known = own_.local_.find(file.name);
    const bool may_change =
        partly_old && may_evict() && (is_uploaded(file) || uploader_.has_stored_beneath(file));
    if (known != own_.local_.end() && !may_change) return Found{true, false, known->second};
    if (!budget_.allows_more()) return unknown();
    const bool was_known = own_.local_.erase(file.name) > 0;

    const auto fetch = [&] { return recall(file); };
    if (is_absent(round_.in.files, file.name) &&
        (is_old || !uses_tier_ || !TRY(round_.attempt(file, fetch)))) {
      if (is_uploaded(file) || round_.was_evicted(file)) round_.out.evicted.push_back(file);
      note_what_is_let_go(file);
      return Found{.any_absent = true};
    }
    budget_.spend(bytes_per_look);
    const auto children = round_.children_of(file);
    if (!children) return unknown();
    Found found;
    const bool was_beneath = std::exchange(beneath_stored_, is_uploaded(file));
    for (const FileRef& child : *children) found.add(TRY(visit(child)));
    beneath_stored_ = was_beneath;

    if (is_old && !found.any_local && is_uploaded(file) && TRY(evict(file))) {
      round_.out.evicted.push_back(file);
      return Found{.any_absent = true};
    }
    found.add({true, false, file.size});
    if (found.any_absent) return found;
    for (const FileRef& child : *children) own_.local_.erase(child.name);
    own_.local_[file.name] = found.local_bytes;
    moved_ = moved_ || (!was_known && !may_change);
    return found;
  }

  // O8. A file that was never old enough to evict has only been lost, and a peer may have it.
  void note_what_is_let_go(const FileRef& absent) {
    const Need& kept = always_kept_;
    if (!uses_tier_ || absent.is_late() || absent.is_rollup() ||
        absent.to > std::max(round_.in.evict_through, round_.evictable_through) ||
        (!absent.has_children() && kept.covers(absent)))
      return;
    Spans gone = without(common(round_.in.base->kept, {span_of(absent)}), kept.spans);
    if (gone.empty()) return;
    if (absent.has_children()) {
      const Result<Leftovers> found = find_leftovers(Tree(round_.in.files, round_.in.base));
      if (!found) return;
      for (const FileRef& stray : found->strays) {
        if (!stray.is_late()) gone = without(gone, {span_of(stray)});
      }
    }
    round_.out.let_go = either(std::move(gone), round_.out.let_go);
  }

  Found unknown() {
    saw_everything_ = false;
    return {true, true};
  }

  bool remove(const FileRef& file) {
    const Folder& folder = round_.in.files;
    if (!folder.disk->remove(folder.path_of(file_name(file.name)))) return false;
    RARE_PATH("tier: a file is evicted");
    round_.out.status.evicted_bytes += file.size;
    return moved_ = true;
  }

  // Returns whether the file is on the disk now. It leaves the room that ingest needs.
  Result<bool> recall(const FileRef& file) {
    const Folder& folder = round_.in.files;
    if (folder.disk->free_bytes().value_or(0) < 4 * round_.in.reserve_bytes + file.size)
      return false;
    budget_.spend_a_request();
    const auto found = TRY(round_.objects.find(file, Witness::another_node));
    if (!found) {
      round_.out.damaged.push_back(file);
      return false;
    }
    budget_.spend(file.size);
    const auto read = round_.objects.read(found->key, file);
    if (!read && read.error().code != ErrorCode::damaged) return fail(read.error());
    if (!read) round_.out.damaged_in_tier.push_back(file);
    if (!read || !folder.replace(file_name(file.name), read->bytes, "recalled")) return false;
    RARE_PATH("tier: a file is brought back");
    return moved_ = true;
  }

  Evictor& own_;
  Round& round_;
  Uploader& uploader_;
  const bool uses_tier_;
  const Need always_kept_ = round_.objects.manifest().always_kept();
  Budget budget_;
  bool beneath_stored_ = false;
  bool saw_everything_ = true;
  bool moved_ = false;
};

void Evictor::drop_what_is_outdated(const Round& round) {
  const Base& base = *round.in.base;
  // Names of files that have expired are only ever dropped here.
  const bool is_cluttered = local_.size() > 4096 + 2 * base.late.files.size();
  if (std::exchange(adoptions_, round.in.adoptions) != round.in.adoptions || is_cluttered) {
    local_.clear();
    knows_strays_ = false;
  }
  // It lists the whole folder, which stays small only if files leave.
  if (!knows_strays_ && round.in.evict_through > beginning_of_time) {
    const Result<Leftovers> found = find_leftovers(Tree(round.in.files, round.in.base));
    knows_strays_ = found.has_value();
    if (found) strays_ = found->strays;
  }
  for (const FileRef& suspect : round.in.suspects) {
    if (std::ranges::count(strays_, suspect.name, &FileRef::name) == 0) strays_.push_back(suspect);
  }
}

void Evictor::survey(Round& round, Uploader& uploader) {
  drop_what_is_outdated(round);
  std::ignore = Walk(*this, round, uploader, false).visit_all();
}

Result<> Evictor::run(Round& round, Uploader& uploader) {
  drop_what_is_outdated(round);
  const bool had_more = round.out.has_more;
  Walk walk(*this, round, uploader, true);
  TRY(walk.visit_all());

  std::erase_if(strays_, [&](const FileRef& file) {
    return is_absent(round.in.files, file.name) ||
           !is_beneath_absent_index(Tree(round.in.files, round.in.base), file).value_or(true);
  });
  for (const FileRef& stray : strays_) {
    if (std::max(stray.from, stray.to) <= round.in.evict_through) TRY(walk.evict(stray));
  }

  if (!walk.got_anywhere()) round.out.has_more = had_more;
  return uploader.commit(round);
}

}  // namespace freezeframe::tier
