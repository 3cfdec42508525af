#include "tier/group_tier.h"

#include "base/check.h"
#include "tier/setback.h"

namespace freezeframe::tier {
namespace {

// Each keeps up to a log's worth of segments from being recycled.
constexpr std::size_t captures_max = 2;
constexpr std::size_t suspects_max = 64;
constexpr std::size_t late_files_held_max = 64;

std::int64_t whole_seconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::seconds>(duration).count();
}

}  // namespace

GroupTier::GroupTier(Seat seat, GroupId group, storage::ReplicaStore& holdings,
                     const storage::Retention& retention, OnDamaged on_damaged)
    : seat_(seat),
      group_(group),
      store_(holdings),
      retention_(retention),
      on_damaged_(std::move(on_damaged)) {
  if (seat_.host == nullptr || group == directory_group) return;
  if (Result<Note> note = holdings.folder.load<Note>(note_name)) {
    settings_ = {note->url, std::nullopt, note->sources, note->life};
    attach(std::move(*note));
  }
}

void GroupTier::learn(const Settings& settings) {
  if (seat_.host == nullptr || (settings_version_ && settings.version < *settings_version_)) return;
  if (std::exchange(settings_version_, settings.version) != settings.version)
    next_round_ = long_ago;
  settings_ = settings.tier;
}

void GroupTier::configure(const Config& current) {
  learn(current.settings);
  if (worker_ || !settings_.url.empty()) config_ = current;
}

Instant GroupTier::mark_at_or_before(Instant at) const {
  const Duration every = seat_.host->timing.snapshot_every;
  return at - (at.time_since_epoch() % every + every) % every;
}

// An idle side stream seals only as far as it is asked to. Its floor may be centuries back, so the
// marks that the frontier has left behind are skipped.
Instant GroupTier::revision_wanted() const {
  const bool waits =
      worker_ && store_.below_frontier() >= next_mark_ && store_.below_late_frontier() < next_mark_;
  return waits ? std::max(next_mark_, mark_at_or_before(store_.below_frontier())) : end_of_time;
}

void GroupTier::attach(Note note) {
  note_ = std::move(note);
  files_.reset();
  worker_.reset();
  if (!note_.url.empty()) {
    const std::shared_ptr<ObjectStore> store = seat_.host->open(note_.url);
    std::vector<Home> homes{{note_.life, group_}};
    for (const TierSettings::Source& source : note_.sources)
      homes.push_back({source.life, source.group});
    files_ = std::make_shared<TierFiles>(note_.url, store, std::move(homes), seat_.host->cache);
    worker_ = std::make_shared<Worker>(seat_, note_, store_.folder, group_, store, files_);
  }
  store_.remote = files_;
  store_.in_tier = {note_.url};
  status_ = {note_.url};
  slowness_.clear();
  unobstructed_at_ = caught_up_at_ = cut_moved_at_ = never;
  suspects_.clear();
  stored_.clear();
  evicted_.clear();
  captures_.clear();
  next_round_ = long_ago;
}

void GroupTier::on_read_failed(const FileRef& file) {
  if (!worker_) return on_damaged_(file, false);
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.tree_folder, file] { return storage::is_absent(folder, file.name); },
      [this, file](bool absent) { absent ? suspect(file) : on_damaged_(file, false); });
}

// The tier may only have been down. A round will see.
void GroupTier::suspect(const FileRef& file) {
  seat_.host->cache->forget(file.name);
  if (suspects_.size() < suspects_max &&
      std::ranges::count(suspects_, file.name, &FileRef::name) == 0)
    suspects_.push_back(file);
}

void GroupTier::on_peers_run(NodeId peer, std::uint64_t run) {
  const Voucher voucher{group_, peer, run};
  if (std::exchange(peers_vouchers_[peer], voucher) != voucher && wants_a_voucher())
    next_round_ = long_ago;
}

// A keeper takes them too, since its cluster may have begun a newer branch without it.
void GroupTier::on_vouchers(std::span<const Voucher> from_the_directory) {
  if (!worker_ || from_the_directory.size() > vouchers_max) return;
  if (wants_a_voucher() && directorys_vouchers_.empty()) next_round_ = long_ago;
  directorys_vouchers_.assign(from_the_directory.begin(), from_the_directory.end());
}

std::optional<TierStatus> GroupTier::status() const {
  if (!worker_ && settings_.url.empty()) return std::nullopt;
  TierStatus status = worker_ ? status_ : TierStatus{settings_.url};
  if (worker_ && is_leaving() && status.trouble.empty())
    status.trouble = "the dataset no longer has it, and this node is fetching its files back";
  if (status.trouble.empty()) status.trouble = slowness_;
  if (!status.trouble.empty())
    status.trouble = fmt::format("the tier {}: {}", status.url, status.trouble);
  status.has_all_files = status.has_all_files && surveyed_adoptions_ == store_.adoptions;
  return status;
}

Uptime GroupTier::tend(Now now, bool copying) {
  // O6. It stays with a tier for as long as it may need it.
  const bool may_leave = !round_began_ && !copying && !is_fetching_ && status_.has_all_files &&
                         surveyed_adoptions_ == store_.adoptions;
  if (is_leaving() && (!worker_ || may_leave)) {
    if (worker_) {
      RARE_PATH("tier: a replica leaves its tier");
      store_.jobs.run(
          Lane::tier,
          [folder = store_.folder] { return folder.disk->remove(folder.path_of(note_name)); },
          [](const Result<>&) {});
    }
    attach({settings_.url, settings_.life, settings_.sources});
  }
  if (!worker_) return never;
  const Timing& timing = seat_.host->timing;
  // Until it has heard its group, it knows no local retention, and so runs no round that would end
  // an outage. Yet the group may be waiting for a peer to copy an evicted file from here.
  if (!settings_version_) {
    if (now.steady < next_round_) return never;
    next_round_ = now.steady + timing.round_pause;
    files_->forget_outage();
    return never;
  }

  for (Uptime* since : {&unobstructed_at_, &caught_up_at_, &cut_moved_at_})
    *since = std::min(*since, now.steady);
  if (!is_fetching_) capture_if_due(now);
  // They keep log that the compactor takes to be freed, so its blocks would use up the last room.
  if (status_.failing && retention_.is_pressed()) captures_.clear();
  if (!round_began_ && now.steady >= next_round_) start_round(now);
  if (!round_began_) return next_round_;
  if (now.steady < *round_began_ + timing.overdue()) return *round_began_ + timing.overdue();
  if (!files_->outage()) {
    status_.trouble =
        fmt::format("it has kept this node waiting for over {} s", whole_seconds(timing.overdue()));
    files_->note_outage(status_.trouble);
  }
  return never;
}

// The base is never past the late frontier. So at the first turn in which that is past a mark, the
// log still reaches back to the mark, in every group.
void GroupTier::capture_if_due(Now now) {
  const Instant through = store_.below_late_frontier();
  if (through < next_mark_ || !config_ || through < store_.base->at() || through == end_of_time)
    return;
  const Instant mark = mark_at_or_before(through);
  next_mark_ = mark + seat_.host->timing.snapshot_every;
  if (is_leaving() || store_.base->at() < config_->forgotten) return;

  store_.infer_delivery();
  std::vector<FileRef> late = store_.base->late.refs();
  std::erase_if(late, [this](const FileRef& file) {
    return std::ranges::binary_search(stored_, file.name, {}, &FileRef::name);
  });
  std::ranges::stable_sort(late, {}, &FileRef::size);
  late.resize(std::min(late.size(), late_files_held_max));
  // On this lane it comes before the compactor can delete them.
  store_.jobs.run(
      Lane::upkeep,
      [capture = Capture::of(store_, *config_, mark, now.steady), late = std::move(late),
       folder = store_.tree_folder]() mutable {
        for (const FileRef& file : late) {
          if (auto opened = storage::open_file(folder, file))
            capture.late_files[file.name] = *opened;
        }
        return std::make_shared<const Capture>(std::move(capture));
      },
      [this](std::shared_ptr<const Capture> capture) {
        if (captures_.size() == captures_max) captures_.erase(captures_.begin());
        if (worker_) captures_.push_back(std::move(capture));
        next_round_ = long_ago;
      });
}

void GroupTier::start_round(Now now) {
  std::erase_if(suspects_, [this](const FileRef& file) { return !store_.base->keeps(file); });
  const bool evicts = settings_.local_retention && !is_leaving();
  std::vector<Voucher> vouchers = std::exchange(directorys_vouchers_, {});
  for (const auto& [peer, voucher] : peers_vouchers_) vouchers.push_back(voucher);
  const auto inputs = std::make_shared<const RoundInputs>(
      RoundInputs{.timing = seat_.host->timing,
                  .node = seat_.node,
                  .host = seat_.host->name,
                  .replicas = config_ ? config_->replicas() : Nodes(),
                  .term = config_ ? config_->term : Term(),
                  .recovery = config_ ? recovery_of(*config_) : std::nullopt,
                  .files = store_.tree_folder,
                  .base = store_.base,
                  .adoptions = store_.adoptions,
                  .evicts = evicts,
                  .evict_through = evicts ? retention_.older_than(*settings_.local_retention)
                                          : beginning_of_time,
                  .reserve_bytes = store_.shape.reserve_bytes,
                  .suspects = suspects_,
                  .captures = captures_,
                  .vouchers = std::move(vouchers),
                  .now = now.steady,
                  .is_fetching = is_fetching_});
  round_began_ = now.steady;
  next_round_ = now.steady + seat_.host->timing.round_pause;
  store_.jobs.run(
      Lane::tier, [worker = worker_, inputs] { return worker->run(*inputs); },
      [this, inputs, version = settings_version_.value_or(0)](RoundOutcome outcome) {
        round_began_.reset();
        outcome.status.settings_version = version;
        if (inputs->is_fetching) {
          status_.local_bytes.reset();
          caught_up_at_ = inputs->now;
        } else {
          take_findings(outcome, *inputs);
          take_offer(outcome, *inputs);
        }
        take_status(std::move(outcome), *inputs);
      });
}

void GroupTier::take_findings(const RoundOutcome& outcome, const RoundInputs& inputs) {
  if (outcome.has_more && !outcome.failure) next_round_ = long_ago;
  if (inputs.adoptions == store_.adoptions) store_.let_go = outcome.let_go;
  store_.ever_let_go = storage::either(store_.ever_let_go, outcome.let_go);
  // A full disk must be able to free its log, whatever the tier does.
  std::erase_if(captures_, [&](const auto& capture) {
    return capture->mark <= outcome.captured_through ||
           inputs.now > capture->taken_at + inputs.timing.overdue() / 2;
  });
  std::erase_if(suspects_, [&](const FileRef& file) {
    return std::ranges::count(outcome.cleared, file.name) > 0;
  });
  for (const bool in_tier : {false, true}) {
    for (const FileRef& file : in_tier ? outcome.damaged_in_tier : outcome.damaged) {
      if (store_.may_have_dropped(file, inputs.adoptions)) continue;
      if (in_tier) suspect(file);
      on_damaged_(file, in_tier);
    }
  }
}

void GroupTier::take_offer(const RoundOutcome& outcome, const RoundInputs& inputs) {
  if (!outcome.failure) {
    stored_ = outcome.stored;
    std::ranges::sort(stored_, {}, &FileRef::name);
    if (outcome.status.local_bytes) evicted_.clear();
    if (outcome.status.local_bytes && inputs.adoptions == store_.adoptions && !is_fetching_)
      store_.left_in_tier = {};
  }
  for (const FileRef& file : outcome.evicted) evicted_[file.name] = file;
  // While the tier is in doubt, a newcomer copies all that there is to copy.
  const bool is_well = !outcome.failure && outcome.status.trouble.empty();
  std::vector<FileRef>& offered = store_.in_tier.files;
  offered = inputs.evicts && is_well ? stored_ : std::vector<FileRef>();
  // O2. Whatever a newcomer is to keep on its disk, it has before it counts as a copy.
  std::erase_if(offered, [&](const FileRef& file) {
    return file.is_late() || file.is_rollup() || file.to > inputs.evict_through;
  });
  for (const auto& [name, file] : evicted_) offered.push_back(file);
}

void GroupTier::take_status(RoundOutcome outcome, const RoundInputs& inputs) {
  TierStatus& next = outcome.status;
  next.url = note_.url;
  next.uploaded_bytes += status_.uploaded_bytes;
  next.evicted_bytes += status_.evicted_bytes;
  if (!next.local_bytes) next.local_bytes = status_.local_bytes;
  if (next.restorable_to > status_.restorable_to) cut_moved_at_ = inputs.now;
  next.restorable_to = std::max(next.restorable_to, status_.restorable_to);
  if (outcome.failure) {
    next.failing = true;
    next.stored_through = status_.stored_through;
    next.trouble = describe_setback(*outcome.failure);
  } else if (next.stored_through >= catch_up_to_) {
    caught_up_at_ = inputs.now;
    catch_up_to_ = inputs.base->at();
  }
  if (outcome.obstacle.empty()) unobstructed_at_ = inputs.now;

  const Duration overdue = inputs.timing.overdue();
  slowness_.clear();
  if (inputs.now > unobstructed_at_ + 2 * inputs.timing.stagger()) {
    slowness_ = std::move(outcome.obstacle);
  } else if (inputs.now > caught_up_at_ + overdue) {
    slowness_ = fmt::format("uploads are over {} s behind", whole_seconds(overdue));
  } else if (inputs.now > cut_moved_at_ + overdue) {
    slowness_ = fmt::format(
        "the instant to which it could restore the dataset has not moved for over {} s, as when a "
        "group is stalled or the directory's nodes cannot reach it",
        whole_seconds(overdue));
  }
  if (slowness_.empty()) slowness_ = std::move(outcome.remark);
  surveyed_adoptions_ = inputs.adoptions;
  status_ = std::move(next);
}

}  // namespace freezeframe::tier
