#include "tier/worker.h"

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

Worker::Worker(Note note, storage::Folder folder, GroupId group,
               const std::shared_ptr<ObjectStore>& store, std::shared_ptr<TierFiles> files)
    : note_(std::move(note)),
      folder_(std::move(folder)),
      files_(std::move(files)),
      objects_(store, {note_.life, group}, note_.sources) {}

RoundOutcome Worker::run(const RoundInputs& inputs) {
  Round round(inputs, objects_);
  if (const Result<> read = read_manifest(round); !read) {
    files_->note_outage(read.error().message);
    round.out.failure = read.error();
    evictor_.survey(round, uploader_);  // An operator may leave a tier that never worked.
    return std::move(round.out);
  }
  files_->note_manifest(objects_.manifest().kept);

  const std::array<std::function<Result<>()>, 6> tasks{
      [&] { return claim(round); },
      [&] { return uploader_.run(round); },
      [&] { return snapshots_.run(round, uploader_); },
      [&] { return auditor_.run(round, files_); },
      [&] { return evictor_.run(round, uploader_); },
      [&]() -> Result<> {
        if (inputs.replicas.empty() || inputs.replicas.front() != inputs.node) return {};
        round.out.has_more |=
            TRY(deleter_.step(*objects_.store, objects_.home, objects_.manifests));
        return {};
      }};
  for (const auto& task : tasks) {
    const Result<> done = task();
    if (done) continue;
    if (!round.out.failure) round.out.failure = done.error();
    // A full tier still lets what it has be evicted, and deleted.
    if (&task == tasks.data() || done.error().code != ErrorCode::no_space) break;
  }
  if (round.out.failure) evictor_.survey(round, uploader_);
  look_for_obstacles(round);
  round.out.status.restorable_to = objects_.manifest().cut;
  return std::move(round.out);
}

// An empty folder where a mount should be must not be taken for a new tier.
Result<> Worker::read_manifest(Round& round) {
  TRY(objects_.manifests.refresh());
  if (objects_.manifests.exists()) return {};
  bool is_new = !note_.sources.empty() || !has_evicted(round);
  if (!note_.sources.empty()) {
    const Home source{note_.sources.front().life, note_.sources.front().group};
    is_new = !TRY(objects_.store->list(source.manifests(), "", 1)).empty();
  }
  if (is_new) return {};
  return fail(ErrorCode::unavailable,
              "it has nothing of this group. Is it mounted, and the right one?");
}

Result<> Worker::claim(Round& round) {
  if (!checked_) {
    TRY(check_conditional_writes(*objects_.store));
    TRY(folder_.save(note_name, note_));
    checked_ = true;
  }
  Need need = Need::of(*round.in.base);
  for (const auto& capture : round.in.captures) need.add(Need::of(*capture->base));
  TRY(objects_.manifests.change([&](Manifest& next) -> Result<> {
    next.put({round.in.node, round.in.host, need});
    next.narrow(round.in.replicas, round.in.term);
    return {};
  }));
  return objects_.tend_pins(objects_.manifest().kept);
}

void Worker::look_for_obstacles(Round& round) {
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
