#include "history/repair/copier.h"

#include "base/check.h"
#include "history/blocks/loose_notes.h"
#include "history/repair/graft.h"
#include "history/repair/merge.h"
#include "history/repair/recut.h"
#include "history/timing.h"
#include "history/upkeep/sweep.h"

namespace freezeframe::storage {
namespace {

// No encoding is longer.
constexpr std::uint64_t base_size_max = UINT32_MAX;

// A file may expire at the peer in mid-copy. One that is missing each time is damaged there.
constexpr unsigned setbacks_max = 3;

constexpr std::size_t damaged_max = 64;

constexpr unsigned rounds_with_pauses = 2;

Duration pause_in(unsigned round) {
  return round < rounds_with_pauses ? timing::chunk_pause / (1 << 2 * round) : 0ns;
}

// With no pause left to give up, a copy is bound by its round trips.
std::uint8_t chunks_in(unsigned round) {
  return round < rounds_with_pauses ? 1 : chunks_at_once_max;
}

bool is_block(const FileRef& file) { return file.level == 0 && !file.is_late(); }

Spans spans_of_blocks(std::vector<FileRef> files) {
  std::erase_if(files, [](const FileRef& file) { return file.is_late() || file.is_rollup(); });
  return spans_of(files);
}

// The merge opens only the peer's files that reach into what this replica gives itself, and those
// of the late log if that has to be rewritten.
Tree::Wanted read_by_merge(const MergePlan& plan, const Base& peers, Instant at) {
  Spans own = either(either(spans_of(plan.sound), plan.from_log), {{at, end_of_time}});
  for (const auto& [block, spans] : plan.from_damaged_blocks) own = either(own, spans);
  const bool takes_late_log_whole = plan.rises && plan.late_sources.empty() &&
                                    without(plan.kept, peers.kept_with_late_view()).empty();
  return [own = std::move(own), takes_late_log_whole](const FileRef& file) {
    if (file.is_late()) return !takes_late_log_whole;
    return !file.is_rollup() && !common(own, {span_of(file)}).empty();
  };
}

}  // namespace

Copier::Copier(ReplicaStore& store, Retention& retention, Compactor& compactor,
               const Network& network, CopySource::Send send, std::optional<BackfillNote> note,
               std::function<void()> on_stopped)
    : store_(store),
      retention_(retention),
      compactor_(compactor),
      network_(network),
      send_(std::move(send)),
      on_stopped_(std::move(on_stopped)),
      backfill_(store, network, send_, std::move(note),
                [this](const FileRef& file) { note_damaged(file); }) {}

void Copier::set_peers(Nodes peers) {
  backfill_.set_peers(peers);
  peers_ = std::move(peers);
}

void Copier::catch_up(NodeId from, Instant whole_through, bool files_may_follow) {
  begin({.peer = from,
         .purpose = Purpose::catch_up,
         .whole_through = whole_through,
         .files_may_follow = files_may_follow,
         .round = catch_up_round_});
}

void Copier::fill(NodeId from, Spans wanted, Instant peer_through, bool files_may_follow) {
  begin({.peer = from,
         .purpose = Purpose::fill,
         .peer_through = peer_through,
         .wanted = std::move(wanted),
         .files_may_follow = files_may_follow});
}

// Nothing after the horizon is missing here, so for a span the peer's base need not keep up with
// this one, unless the blocks have the rejected records.
Instant Copier::least_useful_base() const {
  const Base& own = *store_.base;
  if (!copy_ || copy_->purpose != Purpose::fill || own.late.through < own.at()) return own.at();
  return std::min({own.horizon, own.at(), copy_->peer_through});
}

void Copier::begin(Copy copy) {
  if (copy_) return;
  copy_ = std::move(copy);
  copy_->complete = std::make_shared<std::set<FileName>>();
  download_.reset();
  ++task_;
}

void Copier::on_installed() {
  if (copy_ && copy_->adopting) {
    std::erase_if(damaged_, [&](const FileRef& ref) {
      return std::ranges::count(copy_->plan->damaged, ref.name, &FileRef::name) != 0;
    });
    peers_asked_ = 0;
    const bool is_awaited = std::ranges::any_of(damaged_, [this](const FileRef& file) {
      return !file.is_late() && holds_up_retention(file);
    });
    repair_pause_ = damaged_.empty() || is_awaited
                        ? timing::repair_pause
                        : std::min(2 * repair_pause_, timing::repair_pause_max);
    if (copy_->purpose == Purpose::catch_up) catch_up_round_ = copy_->round + 1;
    copy_.reset();
    missing_with_.clear();
  }
}

void Copier::repair(const FileRef& file, bool in_tier) {
  if (backfill_.awaits(file)) return;
  if (in_tier) damaged_in_tier_.insert(file.name);
  note_damaged(file);
}

void Copier::note_damaged(const FileRef& file) {
  if (std::ranges::count(damaged_, file.name, &FileRef::name) > 0) return;
  if (damaged_.size() < damaged_max) return damaged_.push_back(file);
  // Whoever found a file that gets no place names it again. The first may be under repair.
  const auto turn = [this](const FileRef& each) {
    return holds_up_retention(each) ? each.to : end_of_time;
  };
  FileRef& last = *std::ranges::max_element(damaged_.begin() + 1, damaged_.end(), {}, turn);
  if (turn(file) < turn(last)) last = file;
}

std::string Copier::trouble() const {
  if (damaged_.empty()) return {};
  return fmt::format("{} is damaged or missing, and no peer has sent a good copy yet",
                     store_.tree_folder.path_of(file_name(damaged_.front().name)));
}

void Copier::on_peers_rollups(NodeId peer, Instant whole_from, Now now) {
  if (lack_some_rollups_.contains(peer)) whole_from = end_of_time;
  rollups_whole_from_[peer] = whole_from;
  store_.peers_rollups_whole_from = end_of_time;
  for (const auto& [node, from] : rollups_whole_from_) {
    if (contains(peers_, node))
      store_.peers_rollups_whole_from = std::min(store_.peers_rollups_whole_from, from);
  }
  if (whole_from > store_.peers_rollups_whole_from || store_.outdated_rollups().empty() || copy_ ||
      download_ || job_ || now.steady < next_rollups_)
    return;
  next_rollups_ = now.steady + timing::room_pause;
  begin({peer, Purpose::repair});
}

void Copier::on_records_offered(NodeId from, const FileChunk& answer) {
  auto files = deserialize<std::vector<FileRef>>(answer.bytes.span());
  if (!files || !backfill_.active()) return;
  backfill_.add_source(from, *answer.copy);
  // A repair that has not got its base yet is probably asking a peer that has no more to give.
  if (!files->empty() && repairs() && !copy_->offer && !job_) copy_.reset();
  if (!files->empty())
    begin({.peer = from, .purpose = Purpose::graft, .to_graft = std::move(*files)});
}

void Copier::graft_offer() {
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [own = Tree(store_.tree_folder, store_.base), missing = backfill_.sought(),
       files = copy_->to_graft] { return graft(own, missing, files); },
      [this](std::optional<Graft> made) {
        job_ = false;
        if (!made) return stop_copy();
        copy_->plan = std::make_shared<const MergePlan>(MergePlan{.damaged = made->replaced});
        copy_->adopting = true;
        compactor_.adopt(std::move(made->base), false);
      });
}

void Copier::on_chunk(Peer from, const FileChunk& chunk, Now now) {
  if (chunk.file == any_records && chunk.copy && is_node(from))
    return on_records_offered(node_of(from), chunk);
  if (download_) download_->on_chunk(from, chunk, now);
  backfill_.on_chunk(from, chunk, now);
}

Uptime Copier::on_turn(Now now) {
  const Uptime due = take_steps(now);
  return std::min(due, backfill_.on_turn(copying(), now));
}

Uptime Copier::take_steps(Now now) {
  if (copy_) last_copying_at_ = now.steady;
  if (now.steady > last_copying_at_ + timing::polite_again_after) catch_up_round_ = 0;
  if (std::exchange(out_of_room_, false)) wait_for_room(now);
  if (copy_ && awaits_room(now)) return room_at_;
  while (!job_) {
    if (copy_ && copy_->parsed) take_offer(*std::exchange(copy_->parsed, std::nullopt), now);
    if (!download_ && copy_) start_copy_step(now);
    if (!download_ && !copy_ && !job_) start_repair_step(now);
    if (!download_) break;
    if (std::optional<AskChunk> ask = download_->on_turn(network_, now)) {
      ask->base = least_useful_base();
      ask->can_wait = true;
      // A link that is slow already would only take longer over each answer.
      if (copy_ && download_->patience() == timing::retry_download_after)
        ask->chunks = chunks_in(copy_->round);
      ask->needs_no_batches = copy_ && copy_->purpose != Purpose::catch_up;
      serial_ = download_->next_serial();
      send_(peer_of(download_->peer()), *ask);
    }
    if (download_->state() == Download::State::running) return download_->due();
    finish_download(now);
  }
  if (job_ || copy_ || damaged_.empty() || peers_.empty()) return never;
  return next_repair_;
}

void Copier::download(NodeId peer, const FileRef& file, Duration pause) {
  download_.emplace(peer, file.name, file.size, serial_++, pause, serialize(file), patience_);
}

void Copier::start_copy_step(Now now) {
  // The compactor's sweep would remove the new files, which no base lists yet.
  if (compactor_.busy() || copy_->adopting) return;
  if (copy_->purpose == Purpose::graft) return graft_offer();
  if (!copy_->offer || (copy_->offer_outdated && copy_->lacking.empty() &&
                        now.steady - timing::offer_life > copy_->offered)) {
    download(copy_->peer, {.name = current_base, .size = base_size_max}, pause_in(copy_->round));
  } else if (!copy_->lacking.empty()) {
    copy_->offer_outdated = true;
    const FileRef& file = copy_->lacking.back();
    download(copy_->peer, file, pause_to_gain(file, store_.shape, pause_in(copy_->round)));
  } else if (!copy_->plan) {
    plan_a_merge();
  } else {
    find_lacking();
  }
}

void Copier::start_repair_step(Now now) {
  forget_what_is_mended();
  if (damaged_.empty() || peers_.empty() || now.steady < next_repair_) return;
  if (peers_asked_ < peers_.size()) {
    return download(peers_[peers_asked_++], damaged_.front(), timing::chunk_pause);
  }
  peers_asked_ = 0;
  next_repair_ = now.steady + timing::repair_pause;
  // A file that nobody has must not keep the others waiting.
  std::rotate(damaged_.begin(), damaged_.begin() + 1, damaged_.end());
  // A peer may only have been too busy to send the file, so the asking never slows down.
  if (now.steady < next_copy_) return;
  // The peers nearly always share a damaged object, and then no merge can help. But the retention
  // waits to be sure of that.
  const bool is_hopeless = damaged_in_tier_.size() == damaged_.size() &&
                           std::ranges::none_of(damaged_, [this](const auto& file) {
                             return holds_up_retention(file) && !is_beyond_repair(file);
                           });
  if (is_hopeless && now.steady < next_hopeless_copy_) return;
  RARE_PATH("no peer has a damaged file, so its base is asked for");
  next_copy_ = now.steady + repair_pause_;
  next_hopeless_copy_ = now.steady + timing::repair_pause_max;
  begin({peers_[repair_merges_++ % peers_.size()], Purpose::repair});
  start_copy_step(now);
}

void Copier::finish_download(Now now) {
  Download done = *std::exchange(download_, std::nullopt);
  const bool complete = done.state() == Download::State::complete;
  patience_ = complete ? done.patience() : timing::retry_download_after;
  if (copy_ && done.state() == Download::State::silent) return stop_copy();
  if (!copy_ && done.state() != Download::State::silent)
    tried_[damaged_.front().name].asked.insert(done.peer());
  if (!complete && repairs() && copy_->lacking.empty() && done.take().empty()) {
    // E7. It gives no base while it fetches its own history, and no repair waits for that.
    missing_with_[copy_->peer] = {{beginning_of_time, end_of_time}};
    if (backfill_.is_stranded(now)) note_peer_is_fetching_too();
    return stop_copy();
  }
  if (!complete) return on_file(fail({ErrorCode::not_found, {}}));
  if (!copy_) return save(damaged_.front(), done.take());
  if (!copy_->lacking.empty()) return save(copy_->lacking.back(), done.take());
  parse_offer(done.take());
}

void Copier::parse_offer(Bytes bytes) {
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [bytes = SharedBytes(std::move(bytes))]() -> Result<Base> {
        Base base = TRY(deserialize<Base>(TRY(unwrap(bytes.span()))));
        TRY(Checkpoint::from(base.checkpoint));
        return base;
      },
      [this](Result<Base> offer) {
        job_ = false;
        copy_->parsed = std::move(offer);
      });
}

void Copier::take_offer(Result<Base> offer, Now now) {
  const Base& own = *store_.base;
  if (!offer || offer->at() < least_useful_base()) return stop_copy();
  if (copy_->purpose == Purpose::catch_up) retention_.inherit(*offer);
  if (!store_.outdated_rollups().empty() && !has_all_rollups_of(*offer, own))
    lack_some_rollups_.insert(copy_->peer);
  // The files of whatever else has expired here are not needed.
  offer->horizon = std::max(offer->horizon, own.horizon);
  offer->kept = common(offer->kept, either(either(own.kept, retention_.holds()), copy_->wanted));
  // The copy must gain on the ingest, however fast that is, so each further round is less polite.
  if (copy_->offer_outdated) ++copy_->round;
  const TieredFiles tiered = std::exchange(offer->in_tier, {});
  copy_->in_tier = tiered.url == store_.in_tier.url ? tiered.files : std::vector<FileRef>();
  // O8. Otherwise replicas could pass such a span round for ever.
  if (const Spans gone = common(store_.ever_let_go, spans_of_blocks(copy_->in_tier)); !gone.empty())
    offer->kept = either(without(offer->kept, gone), {{offer->horizon, end_of_time}});
  if (const Spans gone = common(copy_->unsound_there.value_or(Spans()), spans_of(overdue_blocks()));
      !gone.empty()) {
    offer->horizon = std::max(offer->horizon, gone.back().to);
    offer->kept = without(offer->kept, gone);
  }
  copy_->offer = std::make_shared<Base>(std::move(*offer));
  copy_->offered = now.steady;
  copy_->offer_outdated = false;
  copy_->plan.reset();
}

// A block does once some of it has outlived the retention, until that has its rollup. Any change of
// the base may have to read a file of the late log.
bool Copier::holds_up_retention(const FileRef& file) const {
  const Base& base = *store_.base;
  if (file.is_late()) return true;
  return retention_.rollup() && !file.is_rollup() && file.to > base.rollups.through &&
         file.from < retention_.expiry(std::max(store_.below_frontier(), base.at()));
}

bool Copier::is_beyond_repair(const FileRef& file) const {
  const auto tried = tried_.find(file.name);
  return tried != tried_.end() && std::ranges::all_of(peers_, [&](NodeId peer) {
           return tried->second.merged.contains(peer);
         });
}

// The peer has answered, and cannot give what the repair needs.
void Copier::note_peer_cannot_help() {
  for (const FileRef& file : copy_->plan->damaged) {
    const auto tried = tried_.find(file.name);
    if (holds_up_retention(file) && tried != tried_.end() &&
        tried->second.asked.contains(copy_->peer))
      tried->second.merged.insert(copy_->peer);
  }
}

// It has no base to merge, so it cannot help with any file that it has been asked for. Once every
// peer is so, those files were only on nodes that are gone.
void Copier::note_peer_is_fetching_too() {
  for (auto& [name, tried] : tried_) {
    if (tried.asked.contains(copy_->peer)) tried.merged.insert(copy_->peer);
  }
}

bool Copier::awaits_rollups() const {
  return backfill_.active() && std::ranges::none_of(damaged_, [this](const FileRef& file) {
           return file.is_rollup() && is_beyond_repair(file);
         });
}

void Copier::forget_what_is_mended() {
  while (!damaged_.empty() && !store_.base->keeps(damaged_.front())) damaged_.pop_front();
  const auto is_mended = [this](FileName name) {
    return std::ranges::count(damaged_, name, &FileRef::name) == 0;
  };
  std::erase_if(damaged_in_tier_, is_mended);
  std::erase_if(tried_, [&](const auto& each) { return is_mended(each.first); });
  std::vector<FileRef> left;
  std::ranges::copy_if(damaged_, std::back_inserter(left),
                       [this](const FileRef& file) { return is_beyond_repair(file); });
  compactor_.set_beyond_repair(std::move(left));
}

// The damaged ones that have outlived the retention, and stay only for their rollups. With a tier
// no merge writes one off, since its object may be put back.
std::vector<FileRef> Copier::overdue_blocks() const {
  std::vector<FileRef> blocks;
  if (!retention_.rollup() || store_.remote) return blocks;
  const Base& base = *store_.base;
  const Instant expiry = retention_.expiry(std::max(store_.below_frontier(), base.at()));
  const Spans held = retention_.spans_for_holds();
  std::ranges::copy_if(damaged_, std::back_inserter(blocks), [&](const FileRef& file) {
    return is_block(file) && file.to > base.rollups.through && file.to <= expiry &&
           common(held, {span_of(file)}).empty();
  });
  return blocks;
}

// The peer cannot give this file. If that holds up the retention, the merge goes on as though the
// peer had deleted the span, and so keeps this replica's sound slices. Returns whether it does.
bool Copier::do_without(const FileRef& file) {
  if (!repairs() || overdue_blocks().empty()) return false;
  const Spans more = is_block(file) ? Spans{span_of(file)} : Spans();
  const Spans all = either(copy_->unsound_there.value_or(Spans()), more);
  if (std::exchange(copy_->unsound_there, all) == all) return false;
  RARE_PATH("a peer has no sound copy of what holds up the retention");
  copy_->setbacks = 0;
  return true;
}

// What this replica can answer for, of the retention and the holds.
Spans Copier::own_spans() const {
  const Instant end = std::max(copy_->whole_through, store_.settled);
  return common(common(store_.base->kept, {{beginning_of_time, end}}),
                retention_.spans_in_force(*copy_->offer));
}

bool Copier::would_lose(const Base& next) const {
  const Losses& unavoidable = copy_->plan->losses;
  if (copy_->unsound_there && !common(unavoidable.records, own_spans()).empty()) return true;
  const Spans records = without(own_spans(), unavoidable.records);
  const Spans late_view =
      without(records, either(store_.base->late.incomplete, unavoidable.late_view));
  return !without(records, next.kept).empty() ||
         !without(late_view, next.kept_with_late_view()).empty();
}

// E4. Every base but the compactor's own comes this way. Since the copy began, a hold may have been
// added, or more of the log have become final.
void Copier::adopt(Base next) {
  if (would_lose(next)) return stop_copy();
  retention_.heed(*copy_->offer);
  copy_->adopting = true;
  compactor_.adopt(std::move(next),
                   std::ranges::any_of(copy_->plan->damaged, &FileRef::has_children));
}

// Horizons stay apart once a retention has been lengthened. A repair can wait for the best peer.
bool Copier::may_find_a_better_peer(const MergePlan& plan) {
  const Spans unrolled = retention_.rollup() ? Spans{{plan.rollups.through, end_of_time}} : Spans();
  const Spans& missing = missing_with_[copy_->peer] =
      either(common(plan.better_elsewhere, own_spans()), common(plan.losses.records, unrolled));
  return !missing.empty() && std::ranges::any_of(peers_, [&](NodeId peer) {
    const auto known = missing_with_.find(peer);
    return known == missing_with_.end() ||
           (known->second != missing && without(known->second, missing).empty());
  });
}

std::vector<BatchRef> Copier::rejections_beneath_offer() const {
  if (copy_->purpose != Purpose::catch_up) return {};
  std::vector<BatchRef> batches = store_.index.with_rejections(copy_->offer->at());
  std::erase_if(batches, [&streams = copy_->offer->streams](const BatchRef& batch) {
    const auto beneath = std::ranges::find(streams, batch.stream, &StreamPrefix::stream);
    return beneath == streams.end() || batch.number > beneath->prefix.count;
  });
  return batches;
}

void Copier::plan_a_merge() {
  copy_->goal = {.peers = copy_->offer,
                 .rises = copy_->purpose == Purpose::catch_up,
                 .own = own_spans(),
                 .wanted = copy_->wanted,
                 .damaged{damaged_.begin(), damaged_.end()},
                 .logged_through = std::max(store_.base->at(), store_.below_late_frontier()),
                 .log_has_entries = !rejections_beneath_offer().empty(),
                 .absent_never_came = backfill_.active() && damaged_in_tier_.empty()};
  std::erase_if(copy_->goal.damaged, [this](const FileRef& file) {
    return !repairs() && damaged_in_tier_.contains(file.name);
  });
  if (copy_->unsound_there) copy_->goal.damaged = overdue_blocks();
  job_ = true;
  const Tree own = store_.tree();
  run_on_files(
      store_.jobs, own.folder(), [own, goal = copy_->goal] { return plan_merge(own, goal); },
      [this, tier = own.folder().tier](Result<MergePlan> plan) {
        job_ = false;
        if (!plan || (tier && tier->failure())) return stop_copy();
        // If this copy fails, those that the plan has found are still to be repaired.
        for (const FileRef& file : plan->damaged) repair(file);
        // It would take the peer's whole history, and lose the sound slices.
        if (plan->rises && copy_->unsound_there) return stop_copy();
        if (!plan->rises && may_find_a_better_peer(*plan)) {
          // It has deleted the span. Two replicas that are behind it may each hope for the other.
          copy_->plan = std::make_shared<const MergePlan>(std::move(*plan));
          if (repairs()) note_peer_cannot_help();
          return stop_copy();
        }
        // The log stays, so the offer does not age.
        if (!plan->rises) copy_->offered = never;
        for (const FileRef& file : plan->damaged) {
          if (!copy_->mended.contains(file.name)) copy_->unsound.insert(file.name);
        }
        // An index may have had all that the last plan needed of it, and lack what is needed now.
        const Spans& needed = plan->from_peer->kept;
        if (!copy_->unsound.empty() || !common(copy_->complete_without, needed).empty())
          copy_->complete->clear();
        for (const FileRef& file : copy_->in_tier) {
          if (!has_any(file, plan->damaged)) copy_->complete->insert(file.name);
        }
        for (const LateRef& own : store_.base->late.files) {
          if (own.is_index() && !backfill_.active() && plan->damaged.empty())
            copy_->complete->insert(own.file.name);
        }
        copy_->complete_without = without({{beginning_of_time, copy_->offer->at()}}, needed);
        copy_->leaves_files = may_leave_files(*plan);
        copy_->plan = std::make_shared<const MergePlan>(std::move(*plan));
      });
}

// E7. Only where no file of this replica gives way to one that has yet to come: it has none, or it
// only gains spans, or it is still fetching and takes a peer's files for those that it lacks.
// Rejected records that are in blocks must be read as those expire.
bool Copier::may_leave_files(const MergePlan& plan) const {
  if (copy_->offer->late.through < copy_->offer->at()) return false;
  if (!plan.rises) return backfill_.active() || copy_->files_may_follow;
  return copy_->files_may_follow && store_.base->all_roots().empty() &&
         !copy_->offer->all_roots().empty();
}

void Copier::find_lacking() {
  LackingFiles files{Tree(store_.tree_folder, copy_->plan->from_peer), copy_->complete,
                     copy_->unsound};
  if (copy_->leaves_files) {
    const Instant at = copy_->plan->rises ? copy_->offer->at() : store_.base->at();
    files.wanted = read_by_merge(*copy_->plan, *copy_->offer, at);
  }
  files.wanted = [wanted = files.wanted, plan = copy_->plan](const FileRef& file) {
    return wanted(file) && (!file.is_late() || plan->needs_late(file));
  };
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [files = std::move(files)]() mutable {
        std::vector<FileRef> lacking;
        files.list(files.tree.base().all_roots(), lacking);
        std::ranges::reverse(lacking);
        return lacking;
      },
      [this](std::vector<FileRef> lacking) {
        job_ = false;
        copy_->lacking = std::move(lacking);
        if (copy_->lacking.empty()) merge_offer();
      });
}

void Copier::merge_offer() {
  MergeInputs inputs{store_.shape,          copy_->goal, copy_->plan,
                     store_.sources_of({}), {},          rejections_beneath_offer(),
                     compactor_.lapses()};
  inputs.shape.format = compactor_.format();
  for (const Hold span : copy_->plan->from_log) inputs.log.push_back(log_of(store_, span));
  std::optional<BackfillNote> note;
  if (copy_->leaves_files) {
    note = backfill_.note().value_or(BackfillNote());
    note->leave_in_tier(store_.in_tier.url, copy_->in_tier);
  }
  job_ = true;
  const Folder files = inputs.sources.tree.folder();
  run_on_files(
      store_.jobs, files,
      [inputs = std::move(inputs), note, folder = store_.folder]() mutable {
        Result<Base> next = merge(inputs);
        if (const Result<> noted = next && note ? note->save(folder) : Result<>(); !noted)
          next = fail(noted.error());
        return std::pair(std::move(next), inputs.sources.tree.damaged());
      },
      [this, note, tier = files.tier](std::pair<Result<Base>, std::optional<FileRef>> merged) {
        job_ = false;
        auto& [next, damaged] = merged;
        if (next && note) backfill_.begin(*note);
        if (damaged && !(tier && tier->failure())) repair(*damaged);
        if (next) {
          RARE_PATH("a peer's history is merged with this replica's");
          if (!without(next->kept, store_.base->kept).empty())
            RARE_PATH("a deleted span comes back from a peer");
          return adopt(std::move(*next));
        }
        const ErrorCode code = next.error().code;
        if (code == ErrorCode::no_space) return on_file(fail(next.error()));
        if (code != ErrorCode::damaged && code != ErrorCode::unavailable &&
            code != ErrorCode::not_found && code != ErrorCode::lost) {
          return store_.on_failed(next.error());
        }
        stop_copy();
      });
}

void Copier::save(const FileRef& file, Bytes bytes) {
  // Such a gap is as large as all that is here, and must not cost the group a sound member.
  const bool can_wait = repairs() && copy_->plan->rises;
  const std::uint64_t reserve = store_.shape.reserve_bytes;
  const std::uint64_t floor = can_wait ? 2 * reserve : reserve / 2;
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.tree_folder, file, bytes = std::move(bytes), floor,
       is_loose = copy_.has_value()]() -> Result<> {
        if (const LooseNotes notes(folder, LooseNotes::fetched); is_loose) {
          TRY(notes.add(file));
          TRY(notes.sync());
        }
        return save_fetched(folder, file, bytes, floor);
      },
      [this, task = task_](const Result<>& saved) {
        job_ = false;
        if (!saved && saved.error().code != ErrorCode::not_found &&
            saved.error().code != ErrorCode::no_space) {
          return store_.on_failed(saved.error());
        }
        if (task == task_) on_file(saved);
      });
}

void Copier::on_file(const Result<>& saved) {
  if (!copy_) {
    if (!saved) return;
    RARE_PATH("a damaged file is repaired from a peer");
    damaged_.pop_front();
    peers_asked_ = 0;
    repair_pause_ = timing::repair_pause;
  } else if (saved) {
    const bool was_here = copy_->unsound.erase(copy_->lacking.back().name) > 0;
    if (was_here) copy_->mended.insert(copy_->lacking.back().name);
    if (repairs() && !was_here) copy_->added.push_back(copy_->lacking.back());
    copy_->lacking.pop_back();
    copy_->setbacks = 0;
  } else if (saved.error().code == ErrorCode::no_space) {
    out_of_room_ = true;
  } else if (++copy_->setbacks < setbacks_max ||
             (!copy_->lacking.empty() && do_without(copy_->lacking.back()))) {
    copy_->offer.reset();
    copy_->lacking.clear();
  } else {
    if (repairs() && !copy_->lacking.empty()) note_peer_cannot_help();
    stop_copy();
  }
}

// With the peer's ages, the compactor can now drop what that peer has dropped. A repair has no such
// hope, so it gives the room back.
void Copier::wait_for_room(Now now) {
  RARE_PATH("a copy waits for room");
  if (!repairs()) {
    room_at_ = now.steady + timing::room_pause;
    return stop_copy();
  }
  repair_pause_ = std::min(2 * repair_pause_, timing::repair_pause_max);
  next_copy_ = now.steady + repair_pause_;
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.tree_folder, added = copy_->added] { return remove_all(folder, added); },
      [this](const Result<>&) {
        job_ = false;
        stop_copy();
      });
}

void Copier::stop_copy() {
  RARE_PATH("the copy of a base is given up");
  // Its files may have expired at the peer faster than they were fetched.
  if (copy_ && copy_->purpose == Purpose::catch_up)
    catch_up_round_ = std::max(catch_up_round_, copy_->round);
  copy_.reset();
  // A listener is never called inside a call to the store.
  store_.jobs.run(
      Lane::upkeep, [] { return true; }, [this](bool) { on_stopped_(); });
}

}  // namespace freezeframe::storage
