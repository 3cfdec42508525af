#include "node/lag_log.h"

namespace freezeframe {
namespace {

// No usual rate of reports or pictures keeps step with it.
constexpr Duration sample_step = 9'730us;

constexpr std::size_t slices_max = 120;
static_assert(slices_max * 30s == lag_kept_for);

// Beyond this many in a slice or a report, the sensors that held least count as their gateways.
constexpr std::size_t shares_max = 64;

// Well past the longest period between a gateway's batches, beyond any rest that it has announced.
constexpr Duration silent_after = 40ms;

// A replica has turns far more often, so a longer gap is a pause of this node.
constexpr Duration turns_apart_max = 1s;

void add_share(std::vector<LagReport::Share>& shares, const Holder& holder, const LagSum& held) {
  auto found = std::ranges::find(shares, holder, &LagReport::Share::holder);
  if (found == shares.end()) found = shares.insert(found, {holder});
  found->held.add(held);
}

void thin_out(std::vector<LagReport::Share>& shares) {
  if (shares.size() <= shares_max) return;
  std::ranges::sort(shares, std::greater(), [](const auto& each) { return each.held.seconds; });
  std::vector<LagReport::Share> least(shares.begin() + shares_max / 2, shares.end());
  shares.resize(shares_max / 2);
  for (auto& [holder, held] : least) {
    holder.seal.sensor = no_sensor;
    add_share(shares, holder, held);
  }
}

NodeId slowest_member(const protocol::ReplicaState& state) {
  const Epoch* epoch = state.rows.latest_epoch();
  const Nodes& members = epoch != nullptr ? epoch->view.members : state.current->roster;
  const auto shown_by = [&](NodeId node) {
    const Row* row = state.rows.latest_row(node);
    return node == state.self ? end_of_time : row != nullptr ? row->sealed : beginning_of_time;
  };
  return members.empty() ? state.self : std::ranges::min(members, {}, shown_by);
}

}  // namespace

void LagLog::on_append(const Append& append, Uptime now) {
  constexpr std::size_t streams_max = 1 << 14;
  auto told = std::ranges::lower_bound(told_, append.batch.stream, {}, &Told::stream);
  if (told == told_.end() || told->stream != append.batch.stream) {
    if (told_.size() >= streams_max) return;
    told = told_.insert(told, {append.batch.stream});
  }
  told->seal = append.holder;
  told->silent_from = now + silent_after + std::clamp<Duration>(append.rest, 0ns, 1s);
}

LagReport& LagLog::Series::at(Uptime time) {
  if (slices.empty() || time >= slices.back().end) slices.push_back({time + length});
  if (slices.size() > slices_max) slices.pop_front();
  return slices.back().lag;
}

void LagLog::sample(const protocol::ReplicaState& state, Instant frontier, Now now) {
  const Config* config = state.current ? &*state.current : nullptr;
  const bool follows_the_clock = config != nullptr && config->settings.kind == DatasetKind::live &&
                                 frontier_ > beginning_of_time && state.in_roster();
  if (!follows_the_clock || now.steady > sample_at_ + turns_apart_max) {
    sample_at_ = now.steady + sample_step;
    holder_.reset();
    silent_from_ = never;
    return;
  }
  for (; sample_at_ <= now.steady; sample_at_ += sample_step) {
    const Duration lag = std::max(now.wall - (now.steady - sample_at_) - frontier_, 0ns);
    since_start_.add(lag);
    // A gateway that falls silent causes no turn.
    if (sample_at_ >= silent_from_) holder_ = Holder{Holder::Kind::silent_gateway, last_gateway_};
    // Such a frontier moves in long steps, but a read moves it at once.
    const bool is_idle = holder_ && holder_->kind == Holder::Kind::no_writer;
    const Duration held = is_idle ? std::min(lag, config->settings.lateness) : lag;
    for (Series* series : {&fine_, &coarse_}) {
      LagReport& slice = series->at(sample_at_);
      slice.lags.add(lag);
      if (!holder_ || held <= unheld_lag_max) continue;
      const std::size_t before = slice.shares.size();
      add_share(slice.shares, *holder_, LagSum::of(held));
      if (slice.shares.size() > before) thin_out(slice.shares);
    }
  }
  holder_ = find_holder(state, frontier, now);
  if (told_.size() > 2 * config->streams.size())
    std::erase_if(told_, [&](const Told& each) { return config->find(each.stream) == nullptr; });
}

// Whichever is the larger part of the lag: the wait for the least seal, or the wait for the others.
std::optional<Holder> LagLog::find_holder(const protocol::ReplicaState& state, Instant frontier,
                                          Now now) {
  silent_from_ = never;
  const Stream* last = nullptr;
  Instant sealed = end_of_time;
  for (const Stream& stream : state.current->streams) {
    const Instant seal = stream.holds_frontier() ? state.held(stream).seal : end_of_time;
    if (seal >= sealed) continue;
    sealed = seal;
    last = &stream;
  }
  if (last == nullptr) return std::nullopt;
  // A gateway that gets no acks soon stops sealing.
  const bool is_stuck =
      frontier == frontier_ && sealed > frontier && now.steady > moved_at_ + silent_after;
  if (is_stuck || sealed - frontier > std::max(now.wall - sealed, unheld_lag_max))
    return Holder{.kind = Holder::Kind::replica, .node = slowest_member(state)};
  if (state.store.appended(last->id).seal - sealed >
      std::max(now.wall - sealed, 2 * unheld_lag_max) / 2)
    return Holder{.kind = Holder::Kind::replica, .node = state.self};
  if (last->slot == clock_slot) return Holder{Holder::Kind::no_writer};
  const auto told = std::ranges::lower_bound(told_, last->id, {}, &Told::stream);
  if (told == told_.end() || told->stream != last->id || now.steady >= told->silent_from)
    return Holder{Holder::Kind::silent_gateway, last->owner};
  last_gateway_ = last->owner;
  silent_from_ = told->silent_from;
  if (told->seal.reason == SealHolder::nothing) return std::nullopt;
  return Holder{Holder::Kind::gateway, last->owner, told->seal};
}

LagReport LagLog::report(Duration span, Uptime now) const {
  const Series& series = span <= static_cast<int>(slices_max) * fine_.length ? fine_ : coarse_;
  LagReport report{sample_step};
  for (const auto& [end, lag] : series.slices) {
    if (now - end >= span - series.length / 2 && end <= now) continue;
    report.lags.add(lag.lags);
    for (const auto& [holder, held] : lag.shares) add_share(report.shares, holder, held);
    if (report.shares.size() > 4 * shares_max) thin_out(report.shares);
  }
  thin_out(report.shares);
  return report;
}

}  // namespace freezeframe
