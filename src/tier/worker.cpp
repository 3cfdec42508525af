#include "tier/worker.h"

#include "tier/copy_pins.h"
#include "tier/setback.h"

namespace freezeframe::tier {
namespace {

// Files leave oldest first.
bool has_evicted(Round& round) {
  const storage::Base& base = *round.in.base;
  for (std::vector<FileRef> files = base.roots;;) {
    const auto oldest =
        std::ranges::find_if(files, [&](const FileRef& each) { return base.keeps(each); });
    if (oldest == files.end()) return false;
    if (round.is_absent(*oldest)) {
      round.out.damaged.push_back(*oldest);  // If it was only lost, a peer has it.
      return true;
    }
    files = round.children_of(*oldest).value_or(std::vector<FileRef>());
  }
}

}  // namespace

Worker::Worker(Seat seat, Note note, storage::Folder folder, GroupId group,
               const std::shared_ptr<ObjectStore>& store, std::shared_ptr<TierFiles> files)
    : note_(std::move(note)),
      folder_(std::move(folder)),
      files_(std::move(files)),
      objects_(std::in_place, store, Home{note_.life, group}, note_.sources),
      place_(seat.host->run.place),
      tenure_(store, note_.life, group, seat.node, seat.host->run) {}

RoundOutcome Worker::run(const RoundInputs& inputs) {
  Result<> done = renew_tenure(inputs);
  Round round(inputs, *objects_);
  round.is_keeper = tenure_.branch().has_value();
  round.evictable_through = note_.evictable_through;
  round.out.status.keeper_run = tenure_.run_if_keeper();
  // A tier that is full takes no keeper's note, but can still be read.
  if (const Result<> read = read_manifest(round); !read) {
    files_->note_outage(read.error().message);
    round.out.failure = read.error();
    // An operator may leave a tier that never worked.
    if (!inputs.is_fetching) evictor_.survey(round, uploader_);
    return std::move(round.out);
  }
  files_->note_manifest(objects_->manifest().always_kept());
  round.out.status.restorable_to = objects_->manifest().cut;

  if (done) done = prepare(round);
  if (inputs.is_fetching) {
    if (done && round.is_keeper) done = claim(round);
    if (!done) round.out.failure = done.error();
    return std::move(round.out);
  }
  if (done && round.is_keeper) work_as_a_keeper(round);
  if (done && !round.is_keeper) done = work_as_a_seeker(round);
  if (!done) round.out.failure = done.error();
  if (round.out.failure) evictor_.survey(round, uploader_);
  round.note_trouble(objects_->failing.trouble(inputs.now, inputs.timing));
  if (round.is_keeper) look_for_obstacles(round);
  if (round.is_keeper || round.out.failure) seeking_since_.reset();
  round.out.status.restorable_to = objects_->manifest().cut;
  return std::move(round.out);
}

// A replica with no branch changes nothing. It still fetches its files back, so that it can leave
// the tier.
Result<> Worker::work_as_a_seeker(Round& round) {
  seeking_since_ = seeking_since_.value_or(round.in.now);
  if (round.in.now >= *seeking_since_ + 2 * round.in.timing.doubt_after()) {
    round.note_trouble(
        "this node stores nothing there, since it hears no node that does. The directory must be "
        "up and reach the same bucket or shared folder");
  }
  // A restored group's first keeper has yet to note which files are in its source.
  if (!had_a_manifest_) {
    evictor_.survey(round, uploader_);
    return {};
  }
  TRY(audit(round));
  return evictor_.run(round, uploader_);
}

void Worker::work_as_a_keeper(Round& round) {
  const std::array<std::function<Result<>()>, 8> tasks{
      [&] { return claim(round); },
      [&] { return returned_.run(round); },
      [&] { return uploader_.run(round); },
      [&] { return snapshots_.run(round, uploader_); },
      [&] { return audit(round); },
      [&] { return evict(round); },
      [&] { return review_pins_of_copies(round, place_); },
      [&]() -> Result<> {
        if (!round.is_the_deleter()) return {};
        round.out.has_more |=
            TRY(deleter_.step(objects_->store, objects_->home, objects_->manifests));
        return {};
      }};
  for (const auto& task : tasks) {
    const Result<> done = task();
    if (done) continue;
    if (!round.out.failure) round.out.failure = done.error();
    const bool others_may_work = setback_of(done.error().code) == Setback::no_room ||
                                 is_of_one_key(*objects_->store, done.error());
    if (&task == tasks.data() || !others_may_work) break;
  }
}

Result<> Worker::renew_tenure(const RoundInputs& inputs) {
  const std::optional<BranchNumber> before = tenure_.branch();
  TRY(tenure_.renew(inputs.vouchers));
  if (tenure_.branch() == before) return {};
  const std::shared_ptr<ObjectStore> store = objects_->store;
  const Home home{note_.life, objects_->home.group, tenure_.branch().value_or(first_branch)};
  objects_.emplace(store, home, note_.sources);
  forget_what_is_stored();
  returned_ = {};
  deleter_ = {};
  return {};
}

// With no manifest of its own, a replica goes by what all the branches keep. One branch alone may
// be a copy's, which has let go of what this cluster still needs.
Result<> Worker::read_manifest(Round& round) {
  Chain<Manifest>& manifests = objects_->manifests;
  const Home& home = objects_->home;
  if (round.is_keeper) {
    if (Result<> read = manifests.refresh(); !read) {
      if (!manifests.has_vanished()) return read;
      manifests = {objects_->store, home.manifests()};
    }
  }
  std::optional<Manifest> inherited;
  if (!manifests.exists()) {
    inherited = TRY(inherited_manifest(objects_->store, home.life, home.group));
    if (!inherited) TRY(check_is_the_right_store(round));
    manifests.start_from(inherited.value_or(Manifest()));
  }
  had_a_manifest_ = manifests.exists() || inherited;
  return {};
}

// An empty folder where a mount should be must not be taken for a new tier.
Result<> Worker::check_is_the_right_store(Round& round) {
  if (had_a_manifest_ &&
      (!objects_->store->get(std::string(tier_marker), {}) || has_evicted(round))) {
    return fail(ErrorCode::unavailable, "{} is gone from it. Is it mounted, and the right one?",
                objects_->home.manifests());
  }
  const TierSettings::Source* source = note_.sources.empty() ? nullptr : note_.sources.data();
  if (source != nullptr ? !TRY(manifests_of(objects_->store, source->life, source->group)).empty()
                        : !has_evicted(round))
    return {};
  return fail(ErrorCode::unavailable,
              "it has nothing of this group. Is it mounted, and the right one?");
}

void Worker::forget_what_is_stored() {
  checked_ = false;
  pin_due_ = long_ago;
  uploader_ = {};
  snapshots_ = SnapshotWriter(*objects_);
}

Result<> Worker::prepare(Round& round) {
  if (objects_->manifest().is_past(round.in.recovery)) {
    return fail(
        ErrorCode::unsafe,
        "a forced recovery has given up this replica's history, so it stores nothing there");
  }
  // Since the last round the tier may have been emptied or put back, or another mounted there.
  if (objects_->manifests.take_went_back() ||
      objects_->manifest().claim_of(round.in.node) == nullptr)
    forget_what_is_stored();
  if (!checked_) {
    TRY(check_conditional_writes(*objects_->store));
    TRY(folder_.save(note_name, note_));
    checked_ = true;
  }
  return {};
}

Result<> Worker::claim(Round& round) {
  const Instant late_after = objects_->manifest().kept.late_after;
  Need need = Need::of(*round.in.base, late_after);
  for (const auto& capture : round.in.captures) need.add(Need::of(*capture->base, late_after));
  TRY(objects_->manifests.change([&](Manifest& next) -> Result<> {
    next.recovery = std::max(next.recovery, round.in.recovery.value_or(Term()));
    next.put({round.in.node, round.in.host, need});
    next.narrow(round.in.replicas, round.in.term);
    return {};
  }));
  return tend_pin(round);
}

// Once the group knows what it has borrowed, its own cuts need not wait for its source's manifest.
Result<> Worker::tend_pin(Round& round) {
  const bool knows = objects_->manifest().borrowed.has_value();
  if (knows && round.in.now < pin_due_) return {};
  Result<> tended = objects_->tend_pin(objects_->manifest().kept);
  if (tended) pin_due_ = round.in.now + round.in.timing.audit_every();
  if (tended || !knows) return tended;
  round.note_trouble(tended.error().message);
  return {};
}

// A pass may take longer than a node runs, so the note has its place.
Result<> Worker::audit(Round& round) {
  Result<> done = auditor_.run(round, uploader_, files_);
  if (round.in.now >= note_due_ && note_.audited != auditor_.place()) {
    note_due_ = round.in.now + round.in.timing.overdue();
    note_.audited = auditor_.place();
    std::ignore = folder_.save(note_name, note_);
  }
  return done;
}

// The note tells a replica that starts while the tier is down which files a newcomer can do
// without. A full disk must evict even so.
Result<> Worker::evict(Round& round) {
  const Instant through = std::min(round.out.status.stored_through, round.in.evict_through);
  if (through > note_.evictable_through) {
    note_.evictable_through = through;
    std::ignore = folder_.save(note_name, note_);
  }
  return evictor_.run(round, uploader_);
}

void Worker::look_for_obstacles(Round& round) {
  if (std::string key = objects_->manifests.take_lost(); !key.empty())
    lost_manifest_ = {std::move(key), round.in.now + round.in.timing.overdue()};
  if (round.in.now < lost_manifest_.second) {
    round.note_trouble(fmt::format("the manifest {} is damaged, and the one before it stands in",
                                   lost_manifest_.first));
  }
  for (const NodeId node : round.in.replicas) {
    if (round.objects.manifest().claim_of(node) != nullptr) continue;
    round.out.obstacle = fmt::format(
        "node {} has not reached it, so nothing is evicted or deleted. Every node needs the same "
        "bucket or shared folder",
        raw(node));
    return;
  }
  if (round.witness() == Witness::another_node && round.in.evicts) {
    round.note_trouble(
        "the group's replicas are all on one host, so they keep their files: another host must "
        "read "
        "an upload back");
  }
}

}  // namespace freezeframe::tier
