#include "group/delivery.h"

#include <algorithm>

#include "base/check.h"
#include "group/row_tag.h"

namespace freezeframe::protocol {
namespace {

constexpr std::uint64_t views_in_flight_max = 4;

}  // namespace

void Delivery::on_row(const Row& row) {
  if (row.from == state_.self) return;
  has_new_rows_ = true;
  state_.rows.add(row);
  agreement_.on_row(row);
}

const Row* Delivery::row() const {
  return state_.active() && row_.epoch.term == state_.vote.promised ? &row_ : nullptr;
}

void Delivery::update_row(Now now) {
  if (!state_.active()) return;
  const Config& config = *state_.vote.accepted;
  row_.clock = now.wall;
  const bool entering = row_.epoch.term != config.term;
  if (entering) enter_term(config);
  row_.has_sums = true;
  bool changed = false;
  for (Row::Entry& entry : row_.entries) {
    // It falls only when a later term has closed the stream. What was said in this one stands.
    const std::uint64_t held = state_.store.held(entry.stream).count;
    changed |= held > entry.held;
    if (held > entry.held) entry.sum = state_.store.sum_at(entry.stream, held);
    entry.held = std::max(entry.held, held);
  }
  if (!changed && !entering) return;
  const Instant sealed = std::max(row_.sealed, sealed_in(config));
  has_new_rows_ |= std::exchange(row_.sealed, sealed) != sealed || !state_.has_many_writers;
  note_row_changed();
}

void Delivery::note_row_changed() {
  row_.tag = tag_of(row_, state_.group, state_.row_key);
  state_.rows.add(row_);
  agreement_.on_row(row_);
  ++row_changes_;
}

void Delivery::enter_term(const Config& config) {
  CHECK(config.term > row_.epoch.term, "a row never returns to an earlier term");
  row_ = {state_.self, {config.term, {0, config.first_members}}, {}, config.bound, row_.clock};
  view_in_force_ = row_.epoch.view;
  row_.any_two =
      config.settings.majority_frontier && config.roster.size() == 3 && config.next_roster.empty();
  for (const Stream& stream : config.streams) {
    if (!stream.closed) row_.entries.push_back({stream.id, stream.cut.count, 0, first_sum});
  }
  ++epoch_changes_;
}

// V3. The marks make the new members catch up with all that an earlier view may have delivered.
void Delivery::adopt(const View& view) {
  CHECK(state_.active(), "D3: only an active replica changes its row");
  for (const NodeId node : row_.epoch.view.members) {
    if (contains(view.members, node)) continue;
    RARE_PATH("view: member evicted");
    pace_.on_evicted(node);
    if (node == state_.self) ++evictions_;
  }
  row_.epoch.view = view;
  for (Row::Entry& entry : row_.entries) entry.mark = entry.held;
  note_row_changed();
  ++epoch_changes_;
}

// V6. Between sites, some member is always the furthest from a reader.
bool Delivery::follows_askers() const {
  return row() != nullptr && state_.working() && !state_.spans_sites() && !pace_.is_majority_slow();
}

// It is V1, at another's prompting: any majority would be safe.
void Delivery::move_to(const Epoch& wanted) {
  if (!follows_askers() || wanted.term != row_.epoch.term) return;
  const Nodes& members = wanted.view.members;
  const Nodes replicas = state_.current->replicas();
  const bool well_formed =
      std::ranges::adjacent_find(members, std::greater_equal()) == members.end() &&
      std::ranges::all_of(members, [&](NodeId node) { return contains(replicas, node); });
  // A view or two may be on their way here. A far higher number could use the numbers up.
  const bool is_next = wanted.view.number - row_.epoch.view.number - 1 < views_in_flight_max;
  if (well_formed && is_next && contains(members, state_.self) &&
      state_.current->is_majority(members)) {
    RARE_PATH("view: named by a reader");
    adopt(wanted.view);
  }
}

Pace::Advice Delivery::advance() {
  const Duration elapsed = state_.running - std::exchange(counted_to_, state_.running);
  Pace::Advice advice;
  if (row() != nullptr) {
    if (view_in_force_ < row_.epoch.view && state_.rows.in_force(row_.epoch))
      view_in_force_ = row_.epoch.view;
    const Epoch latest = *state_.rows.latest_epoch();
    if (latest.term == row_.epoch.term && row_.epoch.view < latest.view &&
        state_.vote.accepted->is_majority(latest.view.members)) {
      adopt(latest.view);  // V2
    }
    if (state_.working() && state_.surveys) advice = pace_.review(row_);
    if (advice.members) adopt({row_.epoch.view.number + 1, *advice.members});  // V1
    if (!contains(row_.epoch.view.members, state_.self)) time_as_learner_ += elapsed;
  }
  if (state_.current && (std::exchange(has_new_rows_, false) || state_.surveys)) raise_frontier();
  return advice;
}

void Delivery::raise_frontier() {
  const Config& config = *state_.current;
  const bool new_term = std::exchange(delivered_term_, config.term) != config.term;
  if (new_term) erase_where(delivered_, [&](const auto& each) { return !config.find(each.first); });
  holds_undelivered_ = false;
  agreement_.advance();
  Instant agreed_seal = end_of_time;
  auto next = delivered_.begin();
  for (const Stream& stream : config.streams) {
    if (stream.closed && !new_term) continue;
    const std::uint64_t held = state_.store.held(stream.id).count;
    if (next == delivered_.end() || next->first != stream.id)
      next = delivered_.try_emplace(stream.id).first;
    std::uint64_t& delivered = (next++)->second;
    if (held <= delivered) continue;
    const std::uint64_t shown = stream.closed ? 0 : state_.rows.delivered(stream.id);
    const std::uint64_t counted = std::min(held, std::max(stream.cut.count, shown));
    const std::uint64_t count = counted <= delivered ? counted : std::min(counted, agreed(stream));
    if (count > delivered) {
      delivered = count;
      state_.store.deliver(stream.id, count);
      ++deliveries_;
    }
    holds_undelivered_ |= !stream.closed && held > delivered;
    if (delivered < counted && stream.holds_frontier()) {
      agreed_seal =
          std::min(agreed_seal, std::max(stream.floor, state_.store.delivered_seal(stream.id)));
    }
  }
  // D6. The members' rows are not enough: a learner may not hold the data yet.
  const Instant stable = std::min(state_.rows.stable(config.term), sealed_in(config));
  const Instant frontier = std::max({frontier_, config.bound, std::min(stable, agreed_seal)});
  // L3. Ordinary streams log too, and a later side stream's floor is at least the frontier.
  const Instant late_frontier =
      std::max(late_frontier_, std::min(frontier, side_sealed_in(config)));
  if (frontier == frontier_ && late_frontier == late_frontier_) return;
  CHECK(late_frontier <= frontier, "L3: the late frontier never passes the frontier");
  frontier_ = frontier;
  late_frontier_ = late_frontier;
  state_.store.settle(frontier_, late_frontier_);
}

// W2. The cut has been compared, and a base has only what is delivered.
std::uint64_t Delivery::agreed(const Stream& stream) const {
  return std::max(
      {stream.cut.count, state_.store.beneath_base(stream.id), agreement_.agreed(stream)});
}

// Rows of a later term may have shown a batch to be delivered, and that term may have more streams.
Instant Delivery::sides_sealed() const {
  const Epoch* latest = state_.rows.latest_epoch();
  if (!state_.current || (latest != nullptr && latest->term > state_.current->term))
    return beginning_of_time;
  return side_sealed_in(*state_.current);
}

// By batches that are delivered and held here.
Instant Delivery::side_sealed_in(const Config& config) const {
  Instant least = end_of_time;
  for (const Stream& stream : config.streams) {
    if (stream.closed || !stream.side) continue;
    least = std::min(least, std::max(stream.floor, state_.store.delivered_seal(stream.id)));
  }
  return least;
}

// The instant up to which this replica holds every open stream. It holds the cuts, so the bound
// counts too. An archive's seals count for nothing: another file may bring any instant.
Instant Delivery::sealed_in(const Config& config) const {
  if (config.settings.kind != DatasetKind::live) return config.bound;
  std::optional<Instant> least;
  for (const Stream& stream : config.streams) {
    if (stream.holds_frontier())
      least = std::min(least.value_or(end_of_time), state_.held(stream).seal);
  }
  return std::max(config.bound, least.value_or(config.bound));
}

std::uint64_t Delivery::delivered(StreamId stream) const {
  const auto found = delivered_.find(stream);
  return found != delivered_.end() ? found->second : 0;
}

void Delivery::describe(ReplicaStatus& status) const {
  // A replica that is cut off may have adopted a view that nobody else will ever hear of.
  status.view = view_in_force_;
  status.frontier = frontier_;
  status.epoch_changes = epoch_changes_;
  status.evictions = evictions_;
  status.time_as_learner = time_as_learner_;
}

}  // namespace freezeframe::protocol
