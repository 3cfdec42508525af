#include "group/fetcher.h"

#include <algorithm>

#include "base/check.h"
#include "group/unfetched.h"

namespace freezeframe::protocol {
namespace {

// Sending this much keeps a peer's network thread for about 0.1 ms.
constexpr std::size_t fetch_bytes = 256 << 10;

}  // namespace

void Fetcher::on_fetch(Peer from, Fetch fetch) {
  state_.store.read_batches(fetch.stream, fetch.first, fetch_bytes,
                            [&state = state_, from, fetch](Result<std::vector<Batch>> batches) {
                              Fetched fetched{fetch.stream, fetch.first};
                              if (batches) fetched.batches = std::move(*batches);
                              fetched.beneath_base =
                                  !batches && batches.error().code == ErrorCode::expired;
                              state.send(from, std::move(fetched));
                            });
}

void Fetcher::on_fetched(NodeId from, const Fetched& fetched, Now now) {
  // An answer that comes after its timeout is as good as any.
  bool stored = !fetched.batches.empty();
  for (const Batch& batch : fetched.batches) stored = stored && intake_.take_fetched(batch);
  if (!request_ || request_->source != from ||
      request_->fetch != Fetch{fetched.stream, fetched.first}) {
    return;
  }
  request_.reset();
  has_fetched_ = true;
  on_a_run_ = fetched.batches.size() > 4;
  if (stored) {
    RARE_PATH("fetch: batches stored");
    failed_sources_.clear();
    resting_until_ = now.steady + rest_after(fetched);
    timeout_ = std::max(timeout_ * 3 / 4, timing::fetch_timeout_min);
    return;
  }
  give_up_on(from, now);
  if (fetched.beneath_base && state_.store.appended(fetched.stream).count < fetched.first) {
    RARE_PATH("fetch: beneath the peer's base");
    copy_base(from);
    if (state_.store.copying()) copied_for_ = {from, {fetched.stream, fetched.first}, never};
  }
}

void Fetcher::copy_base(NodeId source) {
  // E7. The base ends this replica's log. That may be the only other copy if it counts already, and
  // the only one if the source has yet to fetch the files itself.
  const Config* config = goal();
  const bool files_may_follow =
      config != nullptr && lets_files_follow(*config) &&
      (!state_.intact() || (!has_a_vote(*config, state_.self) && !is_fetching(source)));
  state_.store.copy_base(source, state_.committed ? &*state_.committed : nullptr, files_may_follow);
}

bool Fetcher::is_fetching(NodeId peer) const {
  const Hello* hello = peers_.last_hello(peer);
  return hello != nullptr && has_unfetched(*hello);
}

// Only while the group is getting on without this replica.
Duration Fetcher::rest_after(const Fetched& fetched) const {
  const Epoch* epoch = state_.rows.latest_epoch();
  if (!on_a_run_ || epoch == nullptr || contains(epoch->view.members, state_.self) ||
      !state_.rows.in_force(epoch->term)) {
    return 0ns;
  }
  const Row* row = state_.rows.latest_row(epoch->view.members.front());
  const auto streams = std::max<std::int64_t>(row != nullptr ? std::ssize(row->entries) : 1, 1);
  const Duration span = fetched.batches.back().seal - fetched.batches.front().seal;
  return std::min(span / (timing::catch_up_speed * streams), timing::fetch_rest_max);
}

Uptime Fetcher::on_turn(Duration patience, Now now) {
  if (request_ && now.steady >= request_->until) {
    // On a narrow link, the answer is still coming.
    request_->until = state_.network.inflow(peer_of(request_->source)).arriving_at() + timeout_;
  }
  if (request_ && now.steady < request_->until) return request_->until;
  if (request_) {
    RARE_PATH("fetch: timed out");
    timeout_ = std::min(2 * timeout_, timing::fetch_timeout_max);
    give_up_on(std::exchange(request_, std::nullopt)->source, now);
  }
  const Config* config = goal();
  // A verified replica may be copying only a hold or a damaged file, and its group may need it.
  const bool awaits_a_base = state_.store.copying() && !state_.verified;
  if (config == nullptr || awaits_a_base || !intake_.has_room()) return never;
  if (now.steady < resting_until_) return resting_until_;

  if (state_.store.late_settled() < config->forgotten) {
    RARE_PATH("fetch: behind forgotten streams");
    const NodeId source = pick_source(*config, {});
    give_up_on(source, now);  // If this copy does not do it, try the next peer.
    copy_base(source);
    return resting_until_;
  }
  if (!state_.surveys && !on_a_run_ && !std::exchange(has_fetched_, false)) return never;
  const std::optional<Gap> gap = earliest_gap(*config);
  if (!gap) {
    awaited_ = {};
    on_a_run_ = false;
    return never;
  }
  if (std::exchange(awaited_, gap->fetch) != gap->fetch) awaited_since_ = now.steady;
  // A batch that a peer has is probably on its way here too.
  const Uptime due = awaited_since_ + patience / 2;
  if (!gap->urgent && !on_a_run_ && now.steady < due) return due;

  request_ = {pick_source(*config, gap->fetch), gap->fetch, now.steady + timeout_};
  state_.send(peer_of(request_->source), gap->fetch);
  return request_->until;
}

const Config* Fetcher::goal() const {
  if (state_.offered) return &*state_.offered;
  return state_.committed && state_.in_roster() ? &*state_.committed : nullptr;
}

// The earliest first, so that all streams catch up together and the store can settle as it goes.
// But what only an evicted replica showed comes last: that one may never answer.
std::optional<Fetcher::Gap> Fetcher::earliest_gap(const Config& config) {
  const Epoch* epoch = state_.rows.latest_epoch();
  const auto rank = [&](const Gap& gap) {
    const auto shown = [&](NodeId node) { return shows(node, gap.fetch); };
    const bool from_member =
        gap.urgent || epoch == nullptr || std::ranges::any_of(epoch->view.members, shown);
    return std::tuple(!gap.urgent, !from_member, gap.seal);
  };
  std::optional<Gap> earliest;
  for (const Stream& stream : config.streams) {
    const Prefix have = state_.store.appended(stream.id);
    const Gap gap{{stream.id, have.count + 1}, have.seal, have.count < stream.cut.count};
    if (stream.slot == clock_slot) {
      if (gap.urgent) state_.store.skip_to(stream.id, stream.cut);
      continue;
    }
    const auto shown = [&](NodeId node) { return shows(node, gap.fetch); };
    if (!gap.urgent && (stream.closed || std::ranges::none_of(config.replicas(), shown))) continue;
    if (!earliest || rank(gap) < rank(*earliest)) earliest = gap;
  }
  return earliest;
}

bool Fetcher::shows(NodeId node, Fetch fetch) const {
  const Row* row = node != state_.self ? state_.rows.latest_row(node) : nullptr;
  return row != nullptr && row->held(fetch.stream) >= fetch.first;
}

NodeId Fetcher::pick_source(const Config& config, Fetch fetch) {
  Nodes peers = config.replicas();
  // A term that drops a replica may have a cut which, so far, only that replica holds.
  for (const Name& name : config.names) {
    if (state_.offered && !contains(peers, name.node)) peers.push_back(name.node);
  }
  peers.erase(std::remove(peers.begin(), peers.end(), state_.self), peers.end());
  // The peer whose base it has copied has what follows that, but not for long. A wait for a silent
  // one could cost another copy, and so on for ever.
  if (copied_for_ && copied_for_->fetch != fetch) {
    const NodeId source = std::exchange(copied_for_, std::nullopt)->source;
    if (contains(peers, source)) return source;
  }
  if (std::ranges::all_of(peers, [this](NodeId node) { return contains(failed_sources_, node); })) {
    failed_sources_.clear();
  }
  return *std::ranges::max_element(peers, {}, [&](NodeId node) {
    return std::tuple(!contains(failed_sources_, node), shows(node, fetch), peers_.heard_at(node));
  });
}

// The first failure costs no wait, since the other peer probably has it.
void Fetcher::give_up_on(NodeId source, Now now) {
  resting_until_ = now.steady + (failed_sources_.empty() ? 0ms : timing::urgent_heartbeat);
  if (!contains(failed_sources_, source)) failed_sources_.push_back(source);
}

}  // namespace freezeframe::protocol
