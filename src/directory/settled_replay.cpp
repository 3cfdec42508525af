#include "directory/settled_replay.h"

#include "base/check.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

// A copy takes a microsecond for each dataset, so it is made only when something needs it.
constexpr std::uint64_t copies_per_save = 8;

// Their watchers go by the settled catalogue.
bool has_triggers(const Catalog& catalog) {
  return std::ranges::any_of(catalog.datasets,
                             [](const auto& each) { return !each.second.triggers.empty(); });
}

}  // namespace

bool SettledReplay::start(bool has_config) {
  std::optional<SnapshotFile::Contents>& loaded = file_.loaded();
  if (file_.is_loading() || (loaded && !has_config)) return false;
  if (!loaded) return true;
  const bool fits = log_.resume(loaded->place, loaded->replay->trace);
  settled_ = std::exchange(loaded, std::nullopt)->replay;
  if (fits) {
    RARE_PATH("directory: starts from its snapshot");
    saved_weight_ = settled_->trace.weight;
    latest_ = *settled_;
  } else {
    RARE_PATH("directory: its snapshot is of other batches");
    drop_all();
  }
  return true;
}

void SettledReplay::drop_unsettled() {
  next_.reset();
  version_seen_ = 0;
  latest_ = *settled_;
}

void SettledReplay::drop_all() {
  next_.reset();
  latest_ = {};
  saved_weight_ = version_seen_ = 0;
  settle(std::make_shared<Replay>());
}

// Freeing millions of sensors would hold up the node's thread for half a second.
void SettledReplay::settle(ReplayPtr replay) {
  ReplayPtr former = std::exchange(settled_, std::move(replay));
  if (weight_of(former->catalog) <= weight_of(settled_->catalog) + save_after_) return;
  jobs_.run(
      Lane::upkeep, [former = std::move(former)]() mutable { return !(former = nullptr); },
      [](bool /*freed*/) {});
}

// If another writer's entries came in their place, this one is about to step down.
void SettledReplay::settle_if_delivered() {
  if (!next_ || next_->catalog.version > log_.size()) return;
  ReplayPtr next = std::exchange(next_, nullptr);
  if (log_.checksum_of(next->catalog.version) == next->trace.last_checksum) settle(std::move(next));
}

Uptime SettledReplay::on_turn(bool is_awaited, bool has_room, Uptime now) {
  settle_if_delivered();
  const std::uint64_t latest = latest_.catalog.version;
  const auto is_behind = [&] {
    return !next_ && !latest_.has_failed && latest > settled_->catalog.version;
  };
  // While it catches up with a long log, no copy is of use to a client.
  bool is_wanted = is_awaited && latest >= log_.size();
  if (is_behind() && now >= look_at_ && std::exchange(version_seen_, latest) != latest) {
    look_at_ = now + timing::repeat_every;
    is_wanted = is_wanted || has_triggers(latest_.catalog) || has_triggers(settled_->catalog) ||
                latest_.trace.weight - settled_->trace.weight >= save_after_ / copies_per_save;
  }
  if (is_behind() && is_wanted) {
    next_ = std::make_shared<Replay>(latest_);
    settle_if_delivered();
  }
  const std::uint64_t version = settled_->catalog.version;
  log_.release(version);
  const std::uint64_t unsaved = settled_->trace.weight - saved_weight_;
  if (unsaved >= save_after_ && has_room && !file_.is_saving() &&
      unsaved >= std::max(weight_of(settled_->catalog) / 2,
                          log_.trace().weight - settled_->trace.weight)) {
    if (std::optional<EntryLog::Place> place = log_.place_after(version))
      file_.save({settled_, std::move(*place)});
    saved_weight_ = settled_->trace.weight;
  }
  return is_behind() && version_seen_ != latest ? look_at_ : never;
}

}  // namespace freezeframe::directory
