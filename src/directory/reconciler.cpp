#include "directory/reconciler.h"

#include <algorithm>

#include "base/check.h"
#include "base/fail.h"
#include "base/overloaded.h"
#include "directory/decide.h"
#include "directory/labels.h"
#include "directory/placement.h"
#include "directory/survival.h"
#include "directory/timing.h"
#include "group/unfetched.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

// So that the death of a node with a thousand archives does not crowd out the live groups.
constexpr std::size_t archives_replaced_at_once = 8;
constexpr std::size_t drops_per_round = 64;

// About a millisecond among a thousand nodes, after which the node's live replicas get a turn.
constexpr std::size_t work_per_turn = 48;
constexpr std::size_t work_of_a_choice = 4;

const Config* config_of(const GroupStatus& status) {
  const ReplicaStatus* best = best_informed(status);
  return best == nullptr ? nullptr : &*best->config;
}

std::optional<NodeId> joiner_in(const Config& config) {
  for (const NodeId node : config.next_roster) {
    if (!contains(config.roster, node)) return node;
  }
  return std::nullopt;
}

// What the group has yet to do, if anything.
std::optional<Amend> amendment_for(const Catalog& catalog, const Group& group,
                                   const Config& config) {
  Amend amend;
  if (const Dataset* dataset = catalog.find(group.dataset)) {
    Settings wanted = settings_for(*dataset, group.id);
    if (!settings_agree(config.settings, wanted)) amend.settings = std::move(wanted);
    amend.finish = dataset->state == Dataset::State::finishing && !config.finished();
  } else if (config.settings.trusts_disks != directory_trusts_disks(catalog)) {
    amend.settings = config.settings;
    amend.settings->trusts_disks = !config.settings.trusts_disks;
    ++amend.settings->version;
  }
  const std::optional<NodeId> joiner = joiner_in(config);
  if (joiner && (!group.replacement || group.replacement->joining != *joiner ||
                 contains(config.next_roster, group.replacement->leaving))) {
    amend.cancel_joining = joiner;
  } else if (group.replacement) {
    amend.replace = {group.replacement->leaving, group.replacement->joining, config.replacements};
  }
  if (!amend.settings && !amend.finish && !amend.cancel_joining && !amend.replace) return {};
  return amend;
}

// Create is never sent once a group is known to have formed, because it would make a group that
// has lost every disk start again, empty, and answer as if nothing had been written.
GroupMessage request_for(const Catalog& catalog, const Group& group, const Config* config) {
  const Dataset* dataset = catalog.find(group.dataset);
  if (config != nullptr) {
    if (std::optional<Amend> amend = amendment_for(catalog, group, *config)) return *amend;
  } else if (group.state == Group::State::forming) {
    return Create{first_config(replicas_of(group), settings_for(*dataset, group.id))};
  }
  return AskStatus{};
}

bool is_finished(const Catalog& catalog, const Group& group) {
  const Dataset* dataset = catalog.find(group.dataset);
  return dataset != nullptr && dataset->state == Dataset::State::finished;
}

Duration last_call_length(const Catalog& catalog) {
  return std::min(timing::status_life, quiet_interval(catalog));
}

// E1. An instant begins to age up to two of these after it has become stable.
Duration frontiers_interval(const Dataset* dataset) {
  if (dataset == nullptr || dataset->groups.size() < 2) return Duration::max();
  const Duration shortest = std::min(dataset->retention.value_or(Duration::max()),
                                     dataset->local_retention.value_or(Duration::max()));
  return std::max<Duration>(shortest / 32, timing::repeat_every);
}

bool must_fix_labels(const Dataset& dataset, GroupId group) {
  return std::ranges::any_of(dataset.unfixed_changes, [&](std::size_t place) {
    return dataset.find(dataset.label_changes[place].sensor)->home() == group;
  });
}

// However slow it is, reads of the history need it until a newcomer has fetched that.
bool is_the_last_source(const Group& group, const GroupStatus& status, NodeId node) {
  const Abilities replicas = abilities_of(status, group.roster);
  const auto is_fetching = [node](const auto& each) {
    return each.first == node || (each.second.answers && !each.second.has_fetched);
  };
  return ability_of(status, node).has_fetched && !is_cut_off(status.at(node)) &&
         std::ranges::all_of(replicas, is_fetching);
}

Edit in_state(Group group, Group::State state) {
  group.state = state;
  return PutGroup{std::move(group)};
}

}  // namespace

std::optional<Group> with_roster_of(const Config& config, Group group) {
  if (config.term.counter <= group.roster_term || std::ranges::equal(config.roster, group.roster)) {
    return std::nullopt;
  }
  group.roster.assign(config.roster.begin(), config.roster.end());
  group.roster_term = config.term.counter;
  if (group.replacement && (!contains(config.roster, group.replacement->leaving) ||
                            contains(config.roster, group.replacement->joining))) {
    group.replacement.reset();
  }
  return group;
}

void Reconciler::on_status(NodeId from, GroupId group, const ReplicaStatus& status, Now now) {
  if (group == directory_group && status.role != ReplicaStatus::Role::failed)
    nodes_.on_status(from, status, now);
  if (status.dropped) deleted_.emplace(group, from);
  const auto found = watches_.find(group);
  if (found == watches_.end()) return losses_.on_stray(group, status);
  Watch& watch = found->second;
  if (!watch.silent_for.contains(from)) {
    if (watch.vacancy) watch.vacancy->on_status(from, status);
    // A group of 0.2.0 has no life, and cannot be told from a lost dataset's of its id.
    if (watch.seek_at != never && is_verified(status) && is_known(watch.life) &&
        status.life == watch.life)
      watch.elsewhere = status.config;
    return;
  }
  ReplicaStatus& kept = watch.status[from] = status;
  if (kept.config) kept.config->streams = std::vector<Stream>();
  watch.silent_for[from] = {};
  discount_if_foreign(kept, watch.life);
  losses_.on_status(from, group, watch.anchor, kept);
  if (kept.config) nodes_.on_level_reached(kept.config->level);
  if (kept.config) label_losses_.on_config(group, *kept.config);
  if (const auto moves = std::exchange(kept.moves, std::nullopt); moves && kept.config)
    lost_moves_.on_shown(from, group, *kept.config, *moves);
  if (is_verified(kept) && kept.frontier > watch.passed.first && kept.frontier < end_of_time)
    watch.passed = {kept.frontier, now.steady};
  if (is_verified(kept) &&
      std::tie(kept.config->term, kept.frontier) > std::tie(watch.seen.term, watch.seen.frontier))
    watch.seen = {kept.config->term, kept.frontier};
  // One that joins with a full disk would never catch up, and its group would stay at two.
  const bool joins_in_vain = kept.full && (watch.joining == from || has_unfetched(kept));
  if (joins_in_vain) failed_to_join_.insert(from);
  if (kept.role != ReplicaStatus::Role::failed && !joins_in_vain && !is_cut_off(kept)) {
    watch.dead_for[from] = {};
    if (watch.seen_alive.insert(from).second)
      watch.recalled = kept.vacancy ? kept.vacancy : watch.recalled;
  }
  watch.news = true;
  awake_.insert(group);
  due_ = long_ago;
}

void Reconciler::on_listing_wanted(NodeId from, GroupId group) {
  const auto found = watches_.find(group);
  if (found == watches_.end()) {
    unlisted_.emplace(group, from);
    due_ = drop_at_ = long_ago;
    return;
  }
  const Watch& watch = found->second;
  if (watch.silent_for.contains(from)) return ask_soon(group);
  if (const Config* config = config_of(watch.status))  // I7
    network_.send(peer_of(from), {group, AskStatus{.moved_to = config->roster}, watch.life});
}

void Reconciler::ask_soon(GroupId group) {
  const auto found = watches_.find(group);
  if (found == watches_.end() || found->second.asked_at == long_ago) return;
  hasten(group);
  awake_.insert(group);
}

void Reconciler::notice(const Entry& entry, const Catalog& catalog) {
  losses_.on_entry(entry);
  catalog_changed_ = true;
  planner_.reset();
  laggards_.clear();
  const Config* own = config_of(watches_[directory_group].status);
  if (watches_[directory_group].life != catalog.life ||
      (own != nullptr && own->settings.trusts_disks != directory_trusts_disks(catalog))) {
    hasten(directory_group);
  }
  for (const Edit& edit : entry.edits) {
    if (std::holds_alternative<SetRestoring>(edit)) due_ = long_ago;
    if (std::holds_alternative<PutNodes>(edit)) {
      due_ = place_at_ = ask_nodes_at_ = spread_at_ = long_ago;
      for (auto& [id, watch] : watches_) {
        if (watch.seek_at != never) watch.seek_at = long_ago;
      }
    }
    if (std::holds_alternative<SetReplaceAfter>(edit)) due_ = ask_nodes_at_ = spread_at_ = long_ago;
    if (const auto* put = std::get_if<PutGroup>(&edit)) {
      hasten(put->group.id);
      if (!put->group.replacement && spreading_.erase(put->group.id) != 0) spread_at_ = long_ago;
    }
    if (const auto* added = std::get_if<AddSensors>(&edit)) {
      for (const SensorFacts& facts : added->sensors) hasten(facts.group);
    }
    if (const auto* put = std::get_if<PutSensor>(&edit)) {
      if (lacks_listing(watches_[put->facts.group].status, *catalog.find(put->dataset)))
        hasten(put->facts.group);
    }
    if (const auto* put = std::get_if<PutDataset>(&edit)) {
      if (put->head.state == Dataset::State::dropped) {
        std::erase_if(watches_, [&](const auto& each) { return !catalog.find(each.first); });
        listings_.forget(put->head.name);
        due_ = drop_at_ = long_ago;
        continue;
      }
      for (const GroupId id : put->head.groups) {
        const Config* config = config_of(watches_[id].status);
        if (!is_one_of<AskStatus>(request_for(catalog, *catalog.find(id), config)) ||
            lacks_listing(watches_[id].status, *catalog.find(put->head.name))) {
          hasten(id);
        }
      }
    }
  }
}

Instant Reconciler::passed_by(const std::string& dataset, const Catalog& catalog) const {
  Instant passed = beginning_of_time;
  const Dataset* found = catalog.find(dataset);
  if (found == nullptr || found->archive) return passed;
  for (const GroupId id : found->groups) {
    if (const auto watch = watches_.find(id); watch != watches_.end())
      passed = std::max(passed, frontier_of(watch->second.status));
  }
  return passed;
}

// A new writer has yet to hear every node, and a restart explains as much.
bool Reconciler::LastError::has_lasted(Now now) const {
  return since_ <= now.steady - timing::trails_after;
}

// One dead node troubles all its groups alike, so the first stands for them.
std::vector<std::string> Reconciler::troubles(Now now) const {
  std::vector<std::string> found;
  const auto stuck = std::ranges::find_if(
      watches_, [&](const auto& each) { return each.second.replacing.has_lasted(now); });
  if (stuck != watches_.end()) {
    found.push_back("the directory cannot replace a dead replica: " +
                    stuck->second.replacing.message());
  }
  if (draining_.has_lasted(now))
    found.push_back("the directory cannot go on with a drain: " + draining_.message());
  return found;
}

// A frontier only rises, so one that is a moment old is safe to pass on.
Instant Reconciler::stable_beside(const Dataset& dataset, GroupId group, Now now) {
  if (dataset.archive) return end_of_time;
  Laggards& known = laggards_[dataset.name];
  if (now.steady >= known.until) {
    known = {.until = now.steady + timing::repeat_every / 10};
    for (const GroupId id : dataset.groups) {
      const auto watch = watches_.find(id);
      Instant frontier =
          watch != watches_.end() ? frontier_of(watch->second.status) : beginning_of_time;
      if (frontier < known.least) {
        known.last = id;
        std::swap(frontier, known.least);
      }
      known.second = std::min(known.second, frontier);
    }
  }
  return group == known.last ? known.second : known.least;
}

// C2. It is no earlier than this, by what the dataset's other groups have sealed.
std::optional<Instant> Reconciler::time_beside(const Dataset& dataset, GroupId group,
                                               Now now) const {
  std::optional<Instant> time;
  for (const GroupId id : dataset.groups) {
    const auto watch = watches_.find(id);
    if (id == group || watch == watches_.end()) continue;
    const auto& [frontier, heard_at] = watch->second.passed;
    if (frontier > beginning_of_time)
      time = std::max(time, std::optional(frontier + (now.steady - heard_at)));
  }
  return time;
}

void Reconciler::hasten(GroupId group) {
  Watch& watch = watches_[group];
  watch.ask_at = long_ago;
  watch.hastened = true;
  due_ = long_ago;
}

Edits Reconciler::tend(const Catalog& catalog, const Config& own, Now now) {
  if (catalog.find(directory_group) == nullptr) {
    return {PutGroup{{.id = directory_group,
                      .state = Group::State::ready,
                      .roster{own.roster.begin(), own.roster.end()}}}};
  }
  level_ = own.level;
  Edits edits;
  if (now.steady >= drop_at_) send_drops(catalog, now);
  if (now.steady >= place_at_) send_placements(catalog, own, now);
  if (now.steady >= ask_nodes_at_) {
    nodes_.ask_all(network_, catalog);
    ask_nodes_at_ = now.steady + quiet_interval(catalog);
  }
  due_ = std::min({drop_at_, place_at_, ask_nodes_at_});
  wake(catalog, now);
  if (now.steady >= planner_until_) planner_.reset();
  work_ = 0;
  std::size_t archives_replaced = 0;
  const GroupId first = std::exchange(resume_at_, GroupId{});
  for (const GroupId id : std::vector(awake_.begin(), awake_.end())) {
    const Group* group = catalog.find(id);
    if (group == nullptr) {
      awake_.erase(id);
      continue;
    }
    if (group->replacement && is_finished(catalog, *group) &&
        ++archives_replaced > archives_replaced_at_once) {
      continue;
    }
    if (id < first || catalog.is_restoring(*group)) continue;
    if (work_ >= work_per_turn) {
      resume_at_ = id;
      break;
    }
    tend_group(catalog, *group, edits, now);
  }
  if (first != GroupId{} || resume_at_ != GroupId{}) due_ = long_ago;
  if (edits.empty() && now.steady >= spread_at_) edits = review_spread(catalog, now);
  due_ = std::min(due_, spread_at_);
  if (!alarms_.empty()) due_ = std::min(due_, alarms_.begin()->first);
  if (!edits.empty()) due_ = long_ago;
  return edits;
}

void Reconciler::wake(const Catalog& catalog, Now now) {
  if (std::exchange(catalog_changed_, false)) {
    awake_.clear();
    alarms_.clear();
    for (const auto& [id, group] : catalog.groups) awake_.insert(awake_.end(), id);
  }
  for (; !alarms_.empty() && alarms_.begin()->first <= now.steady; alarms_.erase(alarms_.begin())) {
    awake_.insert(alarms_.begin()->second);
  }
}

// The rosters of many groups may change in one entry. Any other review may assume that `catalog`
// lacks no edit, and the rosters' reviews that it lacks none but theirs.
void Reconciler::tend_group(const Catalog& catalog, const Group& group, Edits& edits, Now now) {
  Watch& watch = watches_[group.id];
  const bool ask_now = now.steady >= watch.ask_at;
  if (watch.news || ask_now) {
    ++work_;
    watch.news = true;
    if (std::optional<Group> changed = review_roster(catalog, group, watch, now)) {
      edits.emplace_back(PutGroup{std::move(*changed)});
    } else if (edits.empty()) {
      watch.news = false;
      edits = review(catalog, group, watch, now);
      if (!edits.empty()) work_ = work_per_turn;
    }
  }
  if (ask_now) ask(catalog, group, watch, now);
  // The archives that are being replaced stay awake, to be counted.
  if (watch.news || (group.replacement && is_finished(catalog, group))) {
    due_ = std::min(due_, watch.ask_at);
  } else {
    awake_.erase(group.id);
    alarms_.emplace(watch.ask_at, group.id);
  }
}

std::optional<Group> Reconciler::review_roster(const Catalog& catalog, const Group& group,
                                               Watch& watch, Now now) {
  if (const std::optional<Config> elsewhere = std::exchange(watch.elsewhere, std::nullopt)) {
    if (std::optional<Group> moved = with_roster_of(*elsewhere, group)) return moved;
  }
  const Config* config = config_of(watch.status);
  if (config == nullptr) {
    watch.replacing = {};  // That it has no majority says more.
    return std::nullopt;
  }
  if (std::optional<Group> changed = with_roster_of(*config, group)) {
    if (watch.joining)
      nodes_.on_copied(*watch.joining, best_informed(watch.status)->stored_bytes, now);
    return changed;
  }
  if (group.state == Group::State::forming) return std::nullopt;
  catch_up_with_earlier_writers(group, watch, now);
  if (std::optional<Group> back = review_vacancy(catalog, group, watch, now)) return back;
  return watch.replacing.note(replace_the_dead(catalog, group, watch, now), now);
}

Edits Reconciler::review(const Catalog& catalog, const Group& group, Watch& watch, Now now) {
  if (Edits edits = review_losses(catalog, group, watch); !edits.empty()) return edits;
  const Config* config = config_of(watch.status);
  if (config == nullptr) return {};
  if (const Dataset* dataset = catalog.find(group.dataset)) {
    if (dataset->state == Dataset::State::forming) return review_dataset(catalog, *dataset);
    if (dataset->state == Dataset::State::finishing) {
      if (Edits edits = review_dataset(catalog, *dataset); !edits.empty()) return edits;
    }
    if (group.state == Group::State::forming) {
      DatasetHead head = *dataset;
      head.groups.push_back(group.id);
      ++head.settings_version;
      if (!head.classes.empty() && !head.labels_versions.empty()) {
        const std::uint64_t newest = std::ranges::max(head.labels_versions);
        head.labels_versions.resize(head.groups.size());
        head.labels_versions.back() = newest;
      }
      return {in_state(group, Group::State::joining), PutDataset{std::move(head)}};
    }
    if (group.state == Group::State::joining && has_joined(*dataset, group, watch)) {
      if (dataset->classes.empty()) return {in_state(group, Group::State::ready)};
      DatasetHead head = *dataset;
      ++head.settings_version;
      return {in_state(group, Group::State::ready), PutDataset{std::move(head)}};
    }
    if (Edits edits = review_labels(*dataset, group.id); !edits.empty()) return edits;
    if (Edits edits = end_lost_labels(*dataset, group.id, *config); !edits.empty()) return edits;
    if (Edits edits = review_lost_labels(catalog, *dataset, group.id, now); !edits.empty())
      return edits;
    if (config->settings.idle && level_ >= FeatureLevel::release_0_11 &&
        lost_moves_.are_all_back(*dataset) && !label_losses_.is_ahead(*dataset, group.id))
      return let_rest(*dataset, group);
  }
  return {};
}

Edits Reconciler::review_losses(const Catalog& catalog, const Group& group, const Watch& watch) {
  const Dataset* dataset = catalog.find(group.dataset);
  if (dataset == nullptr) return {};
  if (group.state == Group::State::ready && losses_.lacks_removal(*dataset, group.id)) {
    RARE_PATH("directory: a lost removal is taken back");
    Group removed = group;
    removed.removed = true;
    DatasetHead head = *dataset;
    ++head.settings_version;
    return {PutGroup{std::move(removed)}, PutDataset{std::move(head)}};
  }
  if (auto head = losses_.take_back_settings(*dataset, watch.status)) return {PutDataset{*head}};
  if (auto head = with_given_up(*dataset, watch.status)) return {PutDataset{*head}};
  return losses_.take_back_group(catalog, *dataset);
}

Edits Reconciler::review_labels(const Dataset& dataset, GroupId group) {
  if (dataset.unfixed_changes.empty()) return {};
  std::map<GroupId, const Config*> stand_ins;
  for (const GroupId id : possible_stand_ins(dataset)) {
    if (const Config* config = config_of(watches_[id].status)) stand_ins[id] = config;
  }
  std::set<GroupId> homes{group};
  if (stand_ins.contains(group)) {
    for (const std::size_t place : dataset.unfixed_changes)
      homes.insert(dataset.find(dataset.label_changes[place].sensor)->home());
  }
  for (const GroupId home : homes) {
    const ReplicaStatus* replica = best_informed(watches_[home].status);
    if (replica == nullptr) continue;
    if (auto fixed = fix_labels(dataset, home, *replica, stand_ins)) return {*fixed};
  }
  return {};
}

// Lost moves come first, since a read of a class must not go on without them. With no classes, the
// groups that are ahead need not wait for the others.
Edits Reconciler::review_lost_labels(const Catalog& catalog, const Dataset& dataset, GroupId group,
                                     Now now) {
  const bool is_ahead = label_losses_.is_ahead(dataset, group);
  if (dataset.archive) return is_ahead ? label_losses_.give_up(dataset, 0) : Edits();
  if (!losses_.has_heard(dataset.groups.front()) || losses_.lost_group(dataset)) return {};
  if (Edits edits = lost_moves_.take_back(catalog, dataset, label_losses_, now.wall);
      !edits.empty())
    return edits;
  if (!lost_moves_.are_all_back(dataset))
    return is_ahead && dataset.classes.empty() ? label_losses_.give_up(dataset, 0) : Edits();
  const std::uint64_t sensors = losses_.sensors_shown(dataset);
  if (!is_ahead && !has_unlisted_sensors(dataset, sensors)) return {};
  return label_losses_.give_up(dataset, sensors);
}

// A reader with the old list may have been answered up to the bound of the anchor's term that
// lists the group: the dataset's anchor, or its class's. So the group takes no sensor until it can
// take no record beneath those bounds.
bool Reconciler::has_joined(const Dataset& dataset, const Group& group, Watch& watch) {
  if (!watch.listed_at) {
    Instant bound = beginning_of_time;
    for (const GroupId id :
         {dataset.groups.front(), dataset.groups_in(dataset.class_of(group.id)).front()}) {
      const Config* anchor = config_of(watches_[id].status);
      if (anchor == nullptr || std::ranges::count(anchor->settings.groups, group.id) == 0)
        return false;
      bound = std::max(bound, anchor->bound);
    }
    watch.listed_at = bound;
  }
  return frontier_of(watch.status) >= *watch.listed_at;
}

Edits Reconciler::review_dataset(const Catalog& catalog, const Dataset& dataset) {
  const bool forming = dataset.state == Dataset::State::forming;
  for (const GroupId id : dataset.groups) {
    const Config* config = config_of(watches_[id].status);
    if (config == nullptr || (!forming && !config->finished())) return {};
  }
  DatasetHead head = dataset;
  head.state = forming ? Dataset::State::open : Dataset::State::finished;
  Edits edits{PutDataset{std::move(head)}};
  if (!forming) return edits;
  for (const GroupId id : dataset.groups) {
    edits.push_back(in_state(*catalog.find(id), Group::State::ready));
  }
  return edits;
}

// A vacancy is judged by all the replicas' word, so it waits for each to answer or to fall silent.
void Reconciler::catch_up_with_earlier_writers(const Group& group, Watch& watch, Now now) {
  bool has_heard_all = true;
  for (const NodeId node : group.roster) {
    if (watch.seen_alive.contains(node)) continue;
    watch.dead_for[node] = std::max(watch.dead_for[node], unheard_by_peers(watch.status, node));
    has_heard_all = has_heard_all && watch.dead_for[node] > timing::trails_after;
  }
  if (!has_heard_all) return;
  const std::optional<VacantPlace> place = std::exchange(watch.recalled, std::nullopt);
  if (!place || watch.vacancy) return;
  RARE_PATH("directory: a vacancy outlives its writer");
  watch.vacancy.emplace(*place, now);
}

std::optional<Sighting> Reconciler::sighting_of(GroupId group) const {
  const auto watch = watches_.find(group);
  return watch != watches_.end() ? std::optional(watch->second.seen) : std::nullopt;
}

bool Reconciler::has_lost_its_vote(const Catalog& catalog, const Group& group, const Watch& watch,
                                   NodeId node) {
  const auto found = watch.dead_for.find(node);
  return found != watch.dead_for.end() && found->second > vote_wait(catalog, group);
}

std::optional<Group> Reconciler::review_vacancy(const Catalog& catalog, const Group& group,
                                                Watch& watch, Now now) {
  if (watch.vacancy && !watch.vacancy->review(group, watch.status, now)) watch.vacancy.reset();
  if (!watch.vacancy || !catalog.replace_after) return std::nullopt;
  Group with = group;
  with.replacement = watch.vacancy->way_back(catalog, group, watch.status);
  if (!with.replacement) return std::nullopt;
  RARE_PATH("directory: a node takes its place back");
  watch.vacancy.reset();
  return with;
}

Result<std::optional<Group>> Reconciler::replace_the_dead(const Catalog& catalog,
                                                          const Group& group, Watch& watch,
                                                          Now now) {
  const auto last_call = std::exchange(watch.last_call, std::nullopt);
  const auto is_dead = [&](NodeId node) {
    if (!group.replacement || node != group.replacement->joining)
      return has_lost_its_vote(catalog, group, watch, node);
    if (node == watch.joining && watch.unreached_for > timing::give_up_after) return true;
    // A long copy is not thrown away so soon, unless the group is short of a voter.
    return has_lost_its_vote(catalog, group, watch, group.replacement->leaving)
               ? has_lost_its_vote(catalog, group, watch, node)
               : watch.dead_for[node] > catalog.replace_after.value_or(timing::give_up_after);
  };
  if (group.replacement) {
    // It ends only when the whole new roster is up, so any death there must be dealt with first.
    const bool stayer_died =
        !is_dead(group.replacement->leaving) && std::ranges::any_of(group.roster, is_dead);
    if (!stayer_died && !is_dead(group.replacement->joining)) return std::nullopt;
    RARE_PATH("directory: a replacement is given up");
    if (is_dead(group.replacement->joining)) {
      failed_to_join_.insert(group.replacement->joining);
      spreader_.on_given_up(group.replacement->joining, now);
    }
    Group without = group;
    without.replacement.reset();
    return without;
  }
  if (!catalog.replace_after) return std::nullopt;
  const auto dead = std::ranges::find_if(group.roster, is_dead);
  if (dead == group.roster.end()) return replace_the_limping(catalog, group, watch, now);
  TRY(check_can_replace(group, watch.status, *dead));
  TRY(check_stayers_reach_the_tier(watch.status, *dead, replicas_of(group)));
  const ReplicaStatus& best = *best_informed(watch.status);
  // A group whose frontier moves evicts a dead member. If it has not, the fault is in the link from
  // here.
  const bool evicts = best.config->settings.kind == DatasetKind::live && !best.awaits_time;
  if (evicts && contains(best.view.members, *dead)) return std::nullopt;
  // All of that may be a round old, so the node must also leave new questions unanswered.
  if (!last_call || last_call->first != *dead) {
    TRY(choose_joiner(catalog, group, *dead, now));
    watch.last_call = {*dead, Duration{}};
    hasten(group.id);
    return std::nullopt;
  }
  if (last_call->second < last_call_length(catalog)) {
    watch.last_call = last_call;
    return std::nullopt;
  }
  Group with = group;
  with.replacement = {*dead, TRY(choose_joiner(catalog, group, *dead, now))};
  RARE_PATH("directory: a dead replica is replaced");
  planner_->note_begun(catalog, with);
  // The dead node may be back before this one is moved on.
  nodes_.unsettle(with.replacement->joining, now);
  const Duration left = *catalog.replace_after - watch.dead_for[*dead];
  if (!watch.status.contains(*dead))
    watch.vacancy.emplace(VacantPlace{*dead, with.replacement->joining, left}, now);
  return with;
}

// V8. When a whole cluster is overloaded, many seem to limp, and moves would only add to the load.
// So they go only to spares, and seldom.
std::optional<Group> Reconciler::replace_the_limping(const Catalog& catalog, const Group& group,
                                                     Watch& watch, Now now) {
  const auto limping = std::ranges::find_if(
      group.roster, [&](NodeId node) { return is_limping(watch.status, node); });
  if (limping == group.roster.end() || now.steady < next_limping_at_ ||
      !check_can_replace(group, watch.status, *limping) ||
      !check_stayers_reach_the_tier(watch.status, *limping, replicas_of(group))) {
    return std::nullopt;
  }
  const Result<NodeId> joining = choose_joiner(catalog, group, *limping, now);
  const auto successor = catalog.successors.find(*limping);
  const bool follows_others =
      joining && successor != catalog.successors.end() && successor->second == *joining;
  if (!joining || (!follows_others && !spares_of(catalog).contains(*joining))) return std::nullopt;
  RARE_PATH("directory: a limping replica is replaced");
  next_limping_at_ = now.steady + timing::between_limping_replicas;
  failed_to_join_.insert(*limping);
  spreader_.on_given_up(*limping, now);
  Group with = group;
  with.replacement = {*limping, *joining};
  planner_->note_begun(catalog, with);
  return with;
}

Result<NodeId> Reconciler::choose_joiner(const Catalog& catalog, const Group& group, NodeId dead,
                                         Now now) {
  if (!planner_) {
    const std::set<NodeId> running = nodes_.fit_to_join(now);
    RoomForACopy room;
    for (const NodeId node : running) {
      if (const std::optional<NodeFacts>& facts = nodes_.find(node, now)->facts)
        room.free_bytes[node] = facts->free_bytes;
    }
    for (const auto& [id, other] : catalog.groups) {
      const GroupStatus& status = watches_[id].status;
      for (const auto& [node, replica] : status) {
        if (has_unfetched(replica) || (other.replacement && other.replacement->joining == node))
          room.deduct(node, size_of_a_copy(status) - replica.stored_bytes);
      }
      if (other.replacement && !status.contains(other.replacement->joining))
        room.deduct(other.replacement->joining, size_of_a_copy(status));
    }
    planner_.emplace(catalog, running, std::move(room));
    planner_until_ = now.steady + timing::repeat_every;
  }
  work_ += work_of_a_choice;
  planner_->fit_to(group.id, watches_[group.id].status);
  Result<NodeId> joining = planner_->choose(catalog, group, dead, failed_to_join_);
  if (!joining && !failed_to_join_.empty() && (joining = planner_->choose(catalog, group, dead)))
    failed_to_join_.clear();  // Any may have room by now, so each is tried again in turn.
  return joining;
}

// A step must be judged by where the nodes are now.
Edits Reconciler::review_spread(const Catalog& catalog, Now now) {
  if (PutNodes news = nodes_.news_for(catalog, now); !news.nodes.empty()) return {std::move(news)};
  const auto size_of = [&](const Group& group) { return size_if_idle(catalog, group); };
  spread_at_ = now.steady + quiet_interval(catalog);
  std::optional<Group> moving = draining_.note(
      next_drain_step(catalog, spreader_.ready_nodes(catalog, nodes_, now),
                      [this](GroupId id) -> const GroupStatus& { return watches_[id].status; }),
      now);
  if (!moving) moving = spreader_.next_step(catalog, nodes_, size_of, now);
  if (!moving) return {};
  spreading_.insert(moving->id);
  spread_at_ = now.steady;
  return {PutGroup{*moving}};
}

// A group that is short of a replica, or has anything else to do, is not given more.
std::optional<std::uint64_t> Reconciler::size_if_idle(const Catalog& catalog,
                                                      const Group& group) const {
  const auto watch = watches_.find(group.id);
  if (watch == watches_.end() || watch->second.vacancy) return std::nullopt;
  const GroupStatus& status = watch->second.status;
  const Config* config = config_of(status);
  if (config == nullptr || !std::ranges::equal(config->roster, group.roster) ||
      !is_one_of<AskStatus>(request_for(catalog, group, config)))
    return std::nullopt;
  return size_if_well(group, status);
}

// A node that has lost its disk cannot know what it lacks.
void Reconciler::send_placements(const Catalog& catalog, const Config& own, Now now) {
  std::map<NodeId, std::vector<AskStatus::Placed>> placed;
  for (const auto& [id, group] : catalog.groups) {
    if (group.state == Group::State::forming || catalog.is_restoring(group)) continue;
    for (const NodeId node : group.roster) placed[node].push_back({id, catalog.life_of(id)});
  }
  const Nodes drained(catalog.drained.begin(), catalog.drained.end());
  std::optional<UnusedNodes> unused;
  if (const std::optional<Nodes> gone = nodes_.gone(catalog, now))
    unused = {drained, *gone, own.recovery ? own.recovery->term : Term{}, catalog.drained_version};
  const std::vector<CrowdedGroups> crowded = count_crowded(catalog, nodes_.running(now));
  const Survival survival = survival_of(catalog, [&](const Group& group) {
    Abilities replicas = abilities_of(watches_[group.id].status, group.roster);
    std::erase_if(replicas,
                  [&](const auto& each) { return nodes_.find(each.first, now) == nullptr; });
    return replicas;
  });
  for (const auto& [node, rack] : catalog.racks) {
    network_.send(peer_of(node), {directory_group, AskStatus{.placed = std::move(placed[node]),
                                                             .crowded = crowded,
                                                             .survival = survival,
                                                             .drained = drained,
                                                             .unused = unused}});
  }
  place_at_ = now.steady + timing::quiet_interval_max;
}

// A node that is down hears of it when it is back, from here or from a peer.
void Reconciler::send_drops(const Catalog& catalog, Now now) {
  // One that was replaced before the drop is in no list. It checks the life, as with a peer's word.
  for (const auto& [group, node] : std::exchange(unlisted_, {})) {
    if (catalog.dropped_groups.contains(group) && is_known(catalog.life_of(group)))
      network_.send(peer_of(node), {group, Drop{.passed_on = true}, catalog.life_of(group)});
  }
  std::map<NodeId, std::size_t> sent;
  for (const auto& [group, nodes] : catalog.dropped_groups) {
    for (const NodeId node : nodes) {
      if (deleted_.contains({group, node}) || ++sent[node] > drops_per_round) continue;
      network_.send(peer_of(node), {group, Drop{}, catalog.life_of(group)});
    }
  }
  drop_at_ = sent.empty() ? never : now.steady + quiet_interval(catalog);
}

// Until when a group need not be asked again, after what it answered the last time.
Uptime Reconciler::rests_until(const Catalog& catalog, const Group& group, const Watch& watch) {
  const auto is_well = [&](NodeId node) {
    const auto found = watch.status.find(node);
    return found != watch.status.end() && is_verified(found->second) &&
           watch.silent_for.at(node) == 0ns;
  };
  if (watch.hastened || group.replacement || !is_finished(catalog, group) ||
      !std::ranges::all_of(group.roster, is_well)) {
    return long_ago;
  }
  const std::size_t turns = catalog.groups.size() + raw(group.id) % catalog.groups.size();
  return watch.asked_at + timing::between_archives * static_cast<std::int64_t>(turns);
}

GroupMessage Reconciler::next_request(const Catalog& catalog, const Group& group,
                                      const Watch& watch) const {
  const Dataset* dataset = catalog.find(group.dataset);
  const Config* config = config_of(watch.status);
  GroupMessage request = request_for(catalog, group, config);
  if (auto* amend = std::get_if<Amend>(&request); amend != nullptr && amend->replace) {
    const NodeId leaving = amend->replace->leaving;
    amend->replace->at_once = (group.replacement->cause == Group::Replacement::Cause::death ||
                               has_lost_its_vote(catalog, group, watch, leaving)) &&
                              !is_the_last_source(group, watch.status, leaving);
  }
  if (dataset == nullptr) return request;
  // E2. After a restart, full disks may keep every replica from being verified.
  if (config == nullptr && is_one_of<AskStatus>(request) &&
      std::ranges::any_of(watch.status, [](const auto& each) { return each.second.full; })) {
    request = Amend{.settings = settings_for(*dataset, group.id)};
  }
  // The catalogue's must not take the place of any that it has lost.
  auto* amend = std::get_if<Amend>(&request);
  if (amend != nullptr &&
      (!losses_.has_heard(group.id) || losses_.take_back_settings(*dataset, watch.status))) {
    amend->settings.reset();
  }
  if (amend != nullptr && amend->settings)
    amend->settings->labels_version = label_losses_.labels_version(*dataset, group.id);
  return request;
}

void Reconciler::seek_lost_group(const Catalog& catalog, const Dataset& dataset) {
  const std::optional<GroupId> lost = losses_.lost_group(dataset);
  if (!lost || catalog.find(*lost) != nullptr) return;
  for (const auto& [node, rack] : catalog.racks) network_.send(peer_of(node), {*lost, AskStatus{}});
}

// The catalogue may have lost the replacement of every replica that it knows.
void Reconciler::seek_replicas(const Catalog& catalog, const Group& group, Watch& watch, Now now) {
  if (config_of(watch.status) != nullptr || group.state == Group::State::forming) {
    watch.seek_at = never;
    return;
  }
  if (watch.seek_at == never) {
    watch.seek_interval = timing::seek_interval_min;
  } else if (now.steady >= std::max(watch.seek_at, seek_at_)) {
    for (const auto& [node, rack] : catalog.racks) {
      if (!watch.silent_for.contains(node))
        network_.send(peer_of(node), {group.id, AskStatus{}, watch.life});
    }
    seek_at_ = now.steady + timing::between_seeks;
    watch.seek_interval = std::min(watch.seek_interval * 3 / 2, timing::seek_interval_max);
  } else {
    return;
  }
  watch.seek_at = now.steady + watch.seek_interval;
}

// Silence is counted in rounds of asking, so that a pause of this process condemns nobody.
void Reconciler::ask(const Catalog& catalog, const Group& group, Watch& watch, Now now) {
  watch.ask_at = rests_until(catalog, group, watch);
  if (now.steady < watch.ask_at) return;
  const Nodes replicas = replicas_of(group);
  const auto joining = group.replacement ? std::optional(group.replacement->joining) : std::nullopt;
  if (std::exchange(watch.joining, joining) != joining) watch.unreached_for = {};
  const auto gone = [&](const auto& each) { return !contains(replicas, each.first); };
  std::erase_if(watch.status, gone);
  std::erase_if(watch.silent_for, gone);
  std::erase_if(watch.dead_for, gone);
  for (const NodeId node : replicas) {
    if (watch.silent_for[node] >= timing::status_life) watch.status.erase(node);
  }

  const Config* config = config_of(watch.status);
  GroupMessage request = next_request(catalog, group, watch);
  if (auto* create = std::get_if<Create>(&request)) create->clock = now.wall;
  const Dataset* dataset = catalog.find(group.dataset);
  watch.life = catalog.life_of(group.id);
  if (dataset != nullptr) watch.anchor = dataset->groups.front();
  // A round that was cut short counts for what it lasted, or frequent changes would hide a death.
  const Duration round = std::min(now.steady, watch.asked_at + watch.interval) - watch.asked_at;
  const Instant others_stable =
      dataset != nullptr ? stable_beside(*dataset, group.id, now) : Instant();
  for (const NodeId node : replicas) {
    AskStatus telling{.stand_aside = group.replacement && group.replacement->leaving == node &&
                                     group.replacement->cause == Group::Replacement::Cause::asked};
    if (telling.stand_aside) nodes_.unsettle(node, now);
    if (dataset != nullptr) telling.listed = listings_.next_for(node, watch.status, *dataset);
    if (telling.listed) telling.listed->others_stable = others_stable;
    if (const auto last = watch.status.find(node);
        dataset != nullptr && last != watch.status.end() && last->second.awaits_time)
      telling.clock = time_beside(*dataset, group.id, now);
    telling.wants_moves =
        dataset != nullptr && !dataset->archive && !lost_moves_.has_heard(group.id);
    if (watch.vacancy) {
      telling.history_can_wait = watch.vacancy->history_can_wait(node, now);
      telling.vacancy = watch.vacancy->place(now);
    }
    network_.send(peer_of(node), {group.id, telling, watch.life});
    if (!is_one_of<AskStatus>(request))
      network_.send(peer_of(node), {group.id, request, watch.life});
    watch.silent_for[node] += round;
    // It is counted before the answer comes, and `replace_after` may just have been shortened.
    watch.dead_for[node] += std::min(round, quiet_interval(catalog));
  }
  if (watch.vacancy && !contains(replicas, watch.vacancy->away()))
    network_.send(peer_of(watch.vacancy->away()), {group.id, AskStatus{}, watch.life});
  if (dataset != nullptr && dataset->groups.front() == group.id) seek_lost_group(catalog, *dataset);
  if (dataset != nullptr) seek_replicas(catalog, group, watch, now);
  const auto joiner = joining ? watch.status.find(*joining) : watch.status.end();
  const bool is_unreached = joiner != watch.status.end() && !joiner->second.config;
  watch.unreached_for =
      is_unreached ? watch.unreached_for + std::min(round, quiet_interval(catalog)) : 0ns;
  // Its first round began before the call did.
  if (watch.last_call) watch.last_call->second += watch.last_call->second == 0ns ? 1ns : round;
  if (std::exchange(watch.hastened, false)) watch.interval = {};

  const bool quiet = config != nullptr && group.state == Group::State::ready && !watch.last_call &&
                     is_one_of<AskStatus>(request) && losses_.has_heard(group.id) &&
                     (dataset == nullptr || (!lacks_listing(watch.status, *dataset) &&
                                             !must_fix_labels(*dataset, group.id)));
  if (quiet) {
    // A little apart for each group, so that the answers do not all come at once.
    const Duration interval = std::min(quiet_interval(catalog), frontiers_interval(dataset));
    watch.interval = interval - interval / 1024 * (raw(group.id) % 256);
  } else {
    watch.interval =
        std::clamp(watch.interval * 3 / 2, timing::busy_interval_min, timing::repeat_every);
  }
  watch.asked_at = now.steady;
  watch.ask_at = now.steady + watch.interval;
}

}  // namespace freezeframe::directory
