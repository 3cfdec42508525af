#include "directory/follower.h"

#include "base/check.h"
#include "base/codec.h"
#include "directory/dataset_index.h"

namespace freezeframe::directory {

CatalogPtr Follower::share() {
  is_shared_ = true;
  return {state_, &state_->catalog};
}

CatalogState& Follower::edit() {
  if (std::exchange(is_shared_, false)) state_ = std::make_shared<CatalogState>(*state_);
  return *state_;
}

// Null for the state that it has.
void Follower::start_from(StatePtr state) {
  if (state) {
    state_ = std::make_shared<CatalogState>(*state);
    is_shared_ = is_stuck_ = false;
    wishes_met_ = 0;
    addition_.reset();
  }
  if (keeps_ == Keeps::a_copy) kept_ = {state ? state : std::make_shared<CatalogState>(*state_)};
}

bool Follower::recall(const KeptLog& log) {
  if (log.contradicts(kept_)) return false;
  if (log.end() <= catalog().version) return true;
  has_recalled_ = true;
  if (log.base && log.first() >= catalog().version) start_from(log.base);
  return take(std::span(log.entries).subspan(catalog().version - log.first()), false).has_value();
}

Result<> Follower::take(std::span<const SharedBytes> entries, bool has_snapshots) {
  for (const SharedBytes& stored : entries) {
    if (!TRY(take_one(stored))) break;
    add_sensors_if_level();
  }
  if (has_snapshots && wishes_ && keeps_ != Keeps::every_entry) stop_following_large_datasets();
  const std::uint64_t base_weight = kept_.base ? kept_.base->trace.weight : 0;
  if (keeps_ == Keeps::a_copy && has_snapshots &&
      trace().weight - base_weight > replay_weight_max())
    start_from(nullptr);
  return {};
}

Result<bool> Follower::take_one(const SharedBytes& stored) {
  EntryChains chains = state_->chains;
  const Result<SharedBytes> plain = chains.unpack(stored);
  // Release 0.8.0 keeps every entry plain, and a packed one cannot follow on from those.
  if (!plain && has_recalled_ && std::exchange(takes_packed_, false)) return false;
  const Result<Entry> entry = deserialize<Entry>(plain.value_or(SharedBytes()).span());
  if (!entry) {
    return fail(
        ErrorCode::invalid,
        "entry {} of the catalogue cannot be read; this program may be older than the nodes",
        catalog().version + 1);
  }
  is_stuck_ = needs_another_sensor(*entry, catalog(), wishes_ && wishes_->counts());
  if (is_stuck_) return false;
  CatalogState& state = edit();
  state.chains = std::move(chains);
  state.trace.add(stored.span());
  TRY(apply_entry(*entry, state.catalog));
  if (keeps_ != Keeps::nothing) kept_.entries.push_back(stored);
  return true;
}

// It keeps the sensors that it has, and takes no more but those that are wished for.
void Follower::stop_following_large_datasets() {
  const auto is_large = [this](const auto& each) {
    return each.second.is_whole() && items_in(each.second) > wishes_->small();
  };
  if (std::ranges::none_of(catalog().datasets, is_large)) return;
  std::map<std::string, Scope> scopes = wishes_->scopes();
  const auto is_unwanted = [&](const auto& each) {
    return is_large(each) && !scopes[each.first].takes_all();
  };
  if (std::ranges::none_of(catalog().datasets, is_unwanted)) return;
  RARE_PATH("directory client: a dataset outgrows it");
  for (auto& each : edit().catalog.datasets) {
    if (!is_unwanted(each)) continue;
    each.second.scope = std::make_shared<const Scope>(scopes[each.first]);
    each.second.firings = {};
    each.second.imports.clear();
  }
  start_from(nullptr);
}

// So a short log is replayed, whatever is wished for.
std::uint64_t Follower::replay_weight_max() const {
  const std::uint64_t small = wishes_ ? wishes_->small() : Wishes(CatalogUse::whole).small();
  return small * item_weight + weight_of(catalog());
}

Follower::Need Follower::need(std::uint64_t log_weight) {
  if (keeps_ == Keeps::every_entry) return Need::nothing;
  if (is_stuck_ || log_weight > trace().weight + replay_weight_max()) return Need::a_new_start;
  if (addition_) return Need::nothing;
  // A copy that it has recalled may have been that of a program with wishes.
  if (!wishes_) {
    const auto is_whole = [](const auto& each) { return each.second.is_whole(); };
    return std::ranges::all_of(catalog().datasets, is_whole) ? Need::nothing : Need::a_new_start;
  }
  for (const auto& [name, wish] : wishes_->since(wishes_met_)) {
    const Dataset* dataset = catalog().find(name);
    if (dataset != nullptr && !lacking(*dataset, wish).empty())
      return order_for(Need::more_sensors).adds ? Need::more_sensors : Need::a_new_start;
    ++wishes_met_;
  }
  return Need::nothing;
}

SnapshotOrder Follower::order_for(Need need) const {
  if (!wishes_) return {};
  SnapshotOrder order{std::vector<Wishes::Asked>(), wishes_->small(), need == Need::more_sensors};
  if (order.adds) {
    std::map<std::string, Scope> widened;
    for (const auto& [name, wish] : wishes_->since(wishes_met_)) {
      const Dataset* dataset = catalog().find(name);
      if (dataset == nullptr || dataset->is_whole()) continue;
      Scope& scope = widened.try_emplace(name, *dataset->scope).first->second;
      scope.add(order.datasets->emplace_back(Wishes::Asked{name, lacking(*dataset, wish)}).wish);
      order.adds = order.adds && !scope.takes_all();
    }
    return order;
  }
  for (auto& [name, scope] : wishes_->scopes()) {
    if (const Dataset* dataset = catalog().find(name); dataset != nullptr && !scope.takes_all()) {
      Wish held = dataset->is_whole() ? Wish() : dataset->scope->wish();
      for (const Sensor& sensor : dataset->sensors) held.ids.push_back(sensor.id);
      scope.add(held);
    }
    order.datasets->push_back({name, scope.wish()});
  }
  return order;
}

void Follower::take_snapshot(SnapshotLoader& loaded) {
  if (loaded.state().catalog.version < catalog().version) return;
  if (loaded.adds()) {
    addition_ = std::move(loaded.state());
    return add_sensors_if_level();
  }
  RARE_PATH("directory client: starts from a snapshot");
  start_from(std::make_shared<CatalogState>(std::move(loaded.state())));
  takes_packed_ = true;
  has_recalled_ = false;
}

void Follower::add_sensors_if_level() {
  if (!addition_ || addition_->catalog.version != catalog().version) return;
  const CatalogState addition = *std::exchange(addition_, std::nullopt);
  if (addition.trace.last_checksum != trace().last_checksum) return;
  RARE_PATH("directory client: adds sensors");
  add_sensors_of(addition.catalog, edit().catalog);
  start_from(nullptr);
}

}  // namespace freezeframe::directory
