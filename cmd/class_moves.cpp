#include "class_moves.h"

#include <thread>

#include "freezeframe/gateway.h"
#include "runtime/clock.h"
#include "stream/opening.h"

namespace freezeframe {
namespace {

// A script that ends has half a second for its moves, and other writers of its sensors wait.
constexpr std::size_t adopted_at_once = 2048;

constexpr Duration look_again_after = 50ms;

// An idle script has no claim, and hears of a change only when it next fetches the catalogue. Until
// then the new group would not wait for its records.
constexpr Duration idle_scripts_hear_within = 1500ms;

// The sensors whose records may still go to a removed group, or to a class that is not theirs.
class Stragglers {
 public:
  Stragglers(Admin& admin, const std::string& dataset, const std::vector<SensorId>& ids)
      : admin_(admin), catalog_(admin.cached()), dataset_(*catalog_->find(dataset)) {
    for (const SensorId id : ids) {
      const Sensor& sensor = *dataset_.find(id);
      if (!std::ranges::all_of(sensor.former_groups, [&](GroupId in) { return may_stay(id, in); }))
        found_in_[sensor.home()][id] = beginning_of_time;
    }
  }

  std::size_t count() const {
    std::size_t count = 0;
    for (const auto& [group, sensors] : found_in_) count += sensors.size();
    return count;
  }

  // Follows the notes of their moves, as a writer would. Gives some that have no writer.
  std::vector<SensorId> look() {
    answers_.clear();
    std::vector<SensorId> unwritten;
    std::set<GroupId> to_ask;
    for (const auto& [group, sensors] : found_in_) to_ask.insert(group);
    std::set<GroupId> answered;
    while (!to_ask.empty()) {
      const GroupId group = to_ask.extract(to_ask.begin()).value();
      answered.erase(group);
      if (follow_notes(group, to_ask)) answered.insert(group);
    }
    std::erase_if(found_in_, [](const auto& each) { return each.second.empty(); });
    for (const auto& [group, sensors] : found_in_) {
      obstacle_ = fmt::format("group {} does not answer", raw(group));
      if (answered.contains(group)) add_unwritten(group, unwritten);
    }
    return unwritten;
  }

  // What one of them was waiting for, at the last look.
  const std::string& obstacle() const { return obstacle_; }

 private:
  bool may_stay(SensorId id, GroupId group) const {
    const Sensor& sensor = *dataset_.find(id);
    if (group != sensor.group && catalog_->find(group)->removed) return false;
    return sensor.retired || dataset_.class_of(group) == dataset_.class_of(sensor.group);
  }

  // False if the group does not answer.
  bool follow_notes(GroupId group, std::set<GroupId>& to_ask) {
    auto& here = found_in_[group];
    std::vector<SensorId> ids;
    ids.reserve(here.size());
    for (const auto& [id, arrived_after] : here) ids.push_back(id);
    const std::optional<NotedMoves> moves = admin_.noted_moves(group, ids);
    if (!moves) return false;
    for (const auto& [id, move] : *moves) {
      const auto found = here.find(id);
      if (found == here.end() || move.after <= found->second) continue;
      here.erase(found);
      found_in_[move.group][id] = move.after;
      to_ask.insert(move.group);
    }
    std::erase_if(here, [&](const auto& each) { return may_stay(each.first, group); });
    return true;
  }

  // Otherwise a claim on the sensor would only keep its real writer out.
  bool can_arrive(SensorId id) {
    const auto [known, is_new] = answers_.try_emplace(dataset_.find(id)->group);
    if (is_new) known->second = admin_.noted_moves(known->first, {&id, 1}).has_value();
    return known->second;
  }

  void add_unwritten(GroupId group, std::vector<SensorId>& unwritten) {
    ClusterStatus status = admin_.ask_replicas({{group, replicas_of(*catalog_->find(group))}},
                                               AskStatus{}, timing::answer_wait);
    const ReplicaStatus* best = best_informed(status[group]);
    if (best == nullptr) return;
    const auto is_idle = [](const Stream& stream) {
      return stream.writer_holds_frontier() && stream.claims.empty();
    };
    if (steady_now() < began_ + idle_scripts_hear_within &&
        std::ranges::any_of(best->config->streams, is_idle))
      return;
    for (const auto& [id, arrived_after] : found_in_.at(group)) {
      if (claimant_of(*best->config, id) == nullptr && unwritten.size() < adopted_at_once &&
          can_arrive(id))
        unwritten.push_back(id);
    }
    const Sensor& first = *dataset_.find(found_in_.at(group).begin()->first);
    const Stream* writer = claimant_of(*best->config, first.id);
    obstacle_ = fmt::format("'{}' can move only while groups {} and {} both work", first.name,
                            raw(group), raw(first.group));
    if (writer == nullptr) return;
    obstacle_ += fmt::format(", and its writer, {}, has not moved it", writer->owner);
  }

  Admin& admin_;
  CatalogPtr catalog_;
  const Dataset& dataset_;
  std::map<GroupId, std::map<SensorId, Instant>> found_in_;  // With the instant of its arrival.
  std::map<GroupId, bool> answers_;  // Whether each new group did, in this look.
  std::string obstacle_;
  const Uptime began_ = steady_now();
};

Result<> adopt_briefly(const std::string& cluster, const std::string& dataset,
                       const std::vector<SensorId>& ids) {
  if (ids.empty()) return {};
  const auto writer = TRY(Gateway::open(
      cluster, {.dataset = dataset, .catalog = CatalogUse::minimal, .adopts_retired = true}));
  TRY(writer->adopt(ids));
  // A sensor that has found a writer meanwhile is left to it. Any other is looked at again.
  Result<> ready = writer->wait_until_ready();
  if (!ready && ready.error().code != ErrorCode::denied) return ready;
  return writer->finish();
}

}  // namespace

Result<> carry_out_moves(const OperatorOptions& options, Admin& admin, const std::string& dataset,
                         const std::vector<SensorId>& ids) {
  Stragglers stragglers(admin, dataset, ids);
  Uptime deadline = steady_now() + Admin::default_patience;
  Result<> adopted;
  for (std::size_t left = stragglers.count();;) {
    const std::vector<SensorId> unwritten = stragglers.look();
    if (std::exchange(left, stragglers.count()) > stragglers.count())
      deadline = steady_now() + Admin::default_patience;
    if (left == 0) return {};
    if (steady_now() >= deadline) {
      return fail(ErrorCode::unavailable,
                  "{} of the sensors may still be written in their old class or group: {}. The "
                  "change stands, and their writers carry it out once they can; see `status`",
                  left, adopted ? stragglers.obstacle() : adopted.error().message);
    }
    adopted = adopt_briefly(options.cluster, dataset, unwritten);
    if (unwritten.empty() || !adopted) std::this_thread::sleep_for(look_again_after);
  }
}

}  // namespace freezeframe
