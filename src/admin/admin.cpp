// The catalogue and its everyday changes. The folder's other files have the rest.
#include "admin/admin.h"

#include <thread>

#include "admin/directory_link.h"
#include "admin/holdup.h"
#include "admin/timing.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "directory/decide.h"
#include "directory/registration.h"
#include "runtime/user.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// The writer shares a thread with live replicas, so a request is about a millisecond of its work.
constexpr std::size_t request_size_max = 256 << 10;

std::size_t encoded_size(const SensorSpec& spec, Bytes& scratch) {
  scratch.clear();
  codec::Writer(scratch).put(spec);
  return scratch.size();
}

// The sensors that the directory has not got as they are given, in requests of a fair size.
std::vector<RegisterSensors> requests_for(const Dataset& dataset,
                                          const std::vector<SensorSpec>& sensors) {
  const bool of_one_class = std::ranges::adjacent_find(sensors, std::not_equal_to(),
                                                       &SensorSpec::sensor_class) == sensors.end();
  std::vector<RegisterSensors> requests;
  std::size_t size = request_size_max;
  std::uint64_t load = 0;
  Bytes scratch;
  for (const SensorSpec& spec : sensors) {
    const Sensor* known = dataset.find(spec.name);
    const bool needs_a_group = known == nullptr || directory::changes_class(dataset, *known, spec);
    if (!needs_a_group) {
      const Result<directory::SensorFacts> facts = directory::facts_after_registering(*known, spec);
      if (facts && *facts == directory::facts_of(*known)) continue;
    }
    if (size >= request_size_max) {
      requests.push_back({.dataset = dataset.name, .earlier_load = load});
      size = 0;
    }
    requests.back().sensors.push_back(spec);
    size += encoded_size(spec, scratch);
    if (needs_a_group && of_one_class) load += spec.timing.load();
  }
  for (std::size_t next = 1; next < requests.size(); ++next)
    requests[next - 1].later_load = load - requests[next].earlier_load;
  return requests;
}

AskChange as_asked(Change change, const DirectoryLink& link) {
  static const std::string user = user_at_host();
  return {std::move(change), {user}, link.followed()};
}

Result<> outcome_of(const DirectoryMessage::Body& answer) {
  const auto* changed = std::get_if<Changed>(&answer);
  if (changed == nullptr) return fail(ErrorCode::invalid, "the directory's answer makes no sense");
  if (changed->error) return fail(*changed->error);
  return {};
}

bool may_delete_history(const Change& change) {
  const auto* set = std::get_if<SetDataset>(&change);
  return is_one_of<DropHold, DropDataset>(change) ||
         (set != nullptr && set->options.retention && *set->options.retention);
}

}  // namespace

Result<std::unique_ptr<Admin>> Admin::connect(const std::string& cluster_file, Role role,
                                              std::string dataset) {
  std::unique_ptr<Admin> admin = TRY(connect(TRY(read_cluster_file(cluster_file)), {.role = role}));
  admin->link_->follow(std::move(dataset));
  if (role == Role::writer) admin->link_->allow_for_distance();  // A read keeps to its bound.
  return admin;
}

Result<std::unique_ptr<Admin>> Admin::connect(const ClusterFile& cluster, LoopOptions options) {
  std::unique_ptr<EventLoop> loop = TRY(EventLoop::create(cluster, std::move(options)));
  return std::unique_ptr<Admin>(
      new Admin(std::make_unique<DirectoryLink>(cluster, std::move(loop))));
}

Admin::Admin(std::unique_ptr<DirectoryLink> link) : link_(std::move(link)) {}
Admin::~Admin() = default;

void Admin::set_patience(Duration patience) { patience_ = patience; }
void Admin::set_notices(std::function<void(const std::string&)> notice) {
  notice_ = std::move(notice);
}
const ClusterFile& Admin::cluster() const { return link_->cluster(); }
CatalogPtr Admin::cached() const { return link_->cached(); }
Error Admin::explain(Error error) const { return link_->explain(std::move(error)); }
void Admin::keep_entries() { link_->keep(directory::Follower::Keeps::every_entry); }
std::vector<SharedBytes> Admin::entries() { return directory::unpacked(link_->kept().entries); }
void Admin::keep_copy() { link_->keep(directory::Follower::Keeps::a_copy); }
directory::KeptLog Admin::copy() { return link_->kept(); }
bool Admin::stale() const { return link_->stale(); }

void Admin::hold_only(std::shared_ptr<directory::Wishes> wishes) {
  wishes_ = std::move(wishes);
  link_->go_by(wishes_);
}

void Admin::wish(const std::string& dataset, const directory::Wish& wish) {
  if (wishes_) wishes_->add(dataset, wish);
}

Result<CatalogPtr> Admin::catalog_with(const std::string& dataset, const directory::Wish& wish,
                                       Duration wait) {
  this->wish(dataset, wish);
  CatalogPtr held = cached();
  const auto lacks_some = [&] {
    const Dataset* found = held->find(dataset);
    return found != nullptr && !lacking(*found, wish).empty();
  };
  if (held->version == 0 || lacks_some()) held = TRY(catalog(wait));
  return lacks_some() ? directory::not_fetched() : Result<CatalogPtr>(held);
}

// A name that it finds is that sensor's. Any other may be that of a sensor which it does not hold.
Result<> Admin::fetch_names(const std::string& dataset, const std::vector<SensorSpec>& sensors,
                            const Dataset* chosen_by) {
  if (!wishes_) return {};
  const auto names_not_in = [&](const Dataset* known) {
    directory::Wish names;
    for (const SensorSpec& spec : sensors) {
      if (known == nullptr || known->find(spec.name) == nullptr) names.names.push_back(spec.name);
    }
    return names;
  };
  wish(dataset, names_not_in(nullptr));
  if (chosen_by != nullptr && !lacking(*chosen_by, names_not_in(chosen_by)).empty())
    return directory::not_fetched();
  const CatalogPtr held = cached();
  if (const Dataset* known = held->find(dataset))
    TRY(catalog_with(dataset, names_not_in(known), patience_));
  return {};
}

bool Admin::recall(const directory::KeptLog& log, Duration wait) {
  const Result<> refreshed = link_->refresh(wait, true);
  const bool recalled =
      !refreshed && refreshed.error().code == ErrorCode::unavailable && link_->recall(log);
  link_->publish();
  return recalled;
}

Result<CatalogPtr> Admin::catalog(Duration wait, bool is_hurried) {
  const Result<> refreshed = link_->refresh(wait, is_hurried);
  CatalogPtr catalog = link_->publish();
  TRY(link_->check_not_dropped());
  if (refreshed) return catalog;
  if (refreshed.error().code != ErrorCode::unavailable) return fail(refreshed.error());
  if (catalog->version == 0) return fail(explain_no_catalog(refreshed.error()));
  return catalog;
}

Result<CatalogPtr> Admin::current_catalog() {
  Result<CatalogPtr> fetched = catalog(patience_);
  if (fetched ? !stale() : fetched.error().code != ErrorCode::unavailable) return fetched;
  const Error why = explain_silence(fetched ? link_->silence(patience_) : fetched.error());
  return fail(why.code, "nothing was changed: {}", why.message);
}

Result<> Admin::change(Change change) {
  if (may_delete_history(change)) return change_for_certain(std::move(change));
  Result<> outcome = ask_change(std::move(change));
  link_->publish();
  return outcome;
}

Result<> Admin::ask_change(Change change) {
  TRY(link_->check_not_dropped());
  const Result<DirectoryMessage::Body> answer =
      link_->ask(as_asked(std::move(change), *link_), patience_);
  if (answer) return outcome_of(*answer);
  if (answer.error().code != ErrorCode::unavailable) return fail(answer.error());
  const Error why = explain_silence(answer.error());
  if (!link_->request_was_sent()) return fail(why.code, "nothing was changed: {}", why.message);
  return fail(why.code, "the change may still take effect: {}", why.message);
}

// Once a request is sent, only its answer can tell its fate. So it is sent only after the directory
// has saved one that changes nothing, and then it is never given up.
Result<> Admin::change_for_certain(Change change) {
  const Result<DirectoryMessage::Body> probed = link_->ask(AskChange{PutNodes{}}, patience_);
  if (!probed) {
    const Error why = explain_silence(probed.error());
    return fail(why.code, "nothing was changed: {}", why.message);
  }
  TRY(outcome_of(*probed));
  const DirectoryMessage::Body answer =
      link_->insist(as_asked(std::move(change), *link_), patience_, [&] {
        notice_(
            "The directory has stopped answering since this change was sent. Waiting to learn the "
            "outcome; if you interrupt this, the change may still take effect.");
      });
  link_->publish();
  return outcome_of(answer);
}

Error Admin::explain_silence(Error error) {
  if (cached()->version == 0) std::ignore = link_->refresh(timing::answer_wait);
  const CatalogPtr catalog = link_->publish();
  const Group* group = catalog->find(directory_group);
  if (group == nullptr || error.code != ErrorCode::unavailable) return error;
  Survey survey{.catalog = catalog};
  survey.status =
      link_->poll({{directory_group, replicas_of(*group)}}, AskStatus{}, timing::answer_wait);
  if (survey.status[directory_group].empty()) return error;
  if (const std::optional<Holdup> holdup = holdup_of(survey, *group)) error.message = holdup->why;
  return error;
}

Result<std::vector<SensorId>> Admin::register_sensors(const std::string& dataset,
                                                      const std::vector<SensorSpec>& sensors,
                                                      double dataset_rate,
                                                      const Dataset* chosen_by) {
  const std::scoped_lock lock(registering_);
  TRY(fetch_names(dataset, sensors, chosen_by));
  if (cached()->find(dataset) == nullptr) TRY(catalog());
  if (cached()->find(dataset) == nullptr && stale()) TRY(catalog(patience_));
  CatalogPtr before = cached();
  const Dataset& as_cached = *TRY(before->dataset(dataset));
  if (std::ranges::any_of(sensors, [&](const SensorSpec& spec) {
        return !directory::check_class(as_cached, spec);
      }))
    before = TRY(catalog());
  for (const SensorSpec& spec : sensors)
    TRY(directory::check_class(*TRY(before->dataset(dataset)), spec));
  std::vector<GroupId>& used = groups_used_[dataset];
  for (RegisterSensors& request : requests_for(*TRY(before->dataset(dataset)), sensors)) {
    const std::string last = request.sensors.back().name;
    request.dataset_rate = dataset_rate;
    request.beside = used;
    if (chosen_by != nullptr) {
      request.known = chosen_by->sensors.size();
      request.names_version = chosen_by->settings_version;
    }
    TRY(ask_change(std::move(request)));
    // Only the group that was filled last can have room left.
    if (const std::optional<GroupId> group = link_->group_of(dataset, last)) used = {*group};
  }
  const CatalogPtr after = link_->publish();
  TRY(link_->check_not_dropped());
  const Dataset& registered = *TRY(after->dataset(dataset));
  std::vector<SensorId> ids;
  ids.reserve(sensors.size());
  for (const SensorSpec& spec : sensors) {
    const Sensor* sensor = registered.find(spec.name);
    if (sensor == nullptr) {
      return fail(ErrorCode::not_found, "sensor '{}' has just been renamed", spec.name);
    }
    ids.push_back(sensor->id);
    if (used.empty()) used = {sensor->group};
  }
  return ids;
}

void Admin::prefer_groups(const std::string& dataset, std::vector<GroupId> groups) {
  const std::scoped_lock lock(registering_);
  groups_used_[dataset] = std::move(groups);
}

Result<> Admin::drop_dataset(const DatasetHead& dataset) {
  const CatalogPtr before = cached();
  TRY(change(DropDataset{dataset.name, dataset.groups.front()}));
  std::map<GroupId, Nodes> replicas;
  for (const GroupId id : dataset.groups) replicas[id] = replicas_of(before->groups.at(id));
  const Uptime deadline = link_->now().steady + patience_.load();
  for (;; std::this_thread::sleep_for(timing::poll_pause)) {
    std::set<NodeId> left;
    bool deleting = false;
    for (const auto& [id, status] : link_->poll(replicas, AskStatus{}, timing::answer_wait)) {
      for (const NodeId node : replicas[id]) {
        if (status.contains(node) && status.at(node).dropped) continue;
        left.insert(node);
        deleting = deleting || status.contains(node);
      }
    }
    if (left.empty()) return {};
    if (deleting && link_->now().steady < deadline) continue;
    notice_(fmt::format("Its files will be deleted later on {}.",
                        describe_nodes({left.begin(), left.end()})));
    return {};
  }
}

Result<> Admin::raise_lateness(const RaiseLateness& request) {
  TRY(change(request));
  const CatalogPtr known = cached();
  const std::vector<GroupId> groups =
      TRY(known->dataset(request.dataset))->groups_in(default_class);
  return await_settings(request.dataset, std::set(groups.begin(), groups.end()));
}

Result<> Admin::finish_dataset(const std::string& name) {
  TRY(change(FinishDataset{name}));
  return await_state(name, Dataset::State::finished);
}

Result<> Admin::await_catalog(const std::string& what,
                              const std::function<bool(const Catalog&)>& done) {
  const Uptime deadline = link_->now().steady + patience_.load();
  while (!done(*cached())) {
    if (link_->now().steady >= deadline) {
      return fail(ErrorCode::unavailable,
                  "{} is taking more than {}. It goes on; `freezeframe status` shows what it waits "
                  "for",
                  what, describe_duration(patience_));
    }
    std::this_thread::sleep_for(timing::poll_pause);
    if (const Result<CatalogPtr> fetched = catalog(patience_); !fetched) {
      return fail(fetched.error().code, "{} goes on, but {}", what, fetched.error().message);
    }
  }
  return {};
}

Result<> Admin::await_state(const std::string& dataset, Dataset::State state) {
  const char* verb = state == Dataset::State::open ? "making" : "finishing";
  return await_catalog(fmt::format("{} dataset '{}'", verb, dataset), [&](const Catalog& catalog) {
    const Dataset* found = catalog.find(dataset);
    return found != nullptr && found->state >= state;
  });
}

Result<> Admin::await_labels(const std::string& dataset, std::span<const SensorId> sensors) {
  const CatalogPtr catalog = cached();
  const Dataset& known = *TRY(catalog->dataset(dataset));
  std::set<GroupId> homes;
  for (const SensorId sensor : sensors) homes.insert(known.find(sensor)->home());
  if (!known.archive) {
    return await_catalog("telling the sensors' groups", [&](const Catalog& latest) {
      const Dataset* found = latest.find(dataset);
      if (found == nullptr || found->knows_labels(known.settings_version, sensors)) return true;
      show_clock_to(*catalog, {homes.begin(), homes.end()});
      return false;
    });
  }
  std::erase_if(homes, [&](GroupId home) { return known.labels_version(home) == 0; });
  return await_settings(dataset, homes);
}

// One replica of each group is enough, since the config that it shows is committed.
Result<> Admin::await_settings(const std::string& dataset,
                               const std::optional<std::set<GroupId>>& only) {
  const CatalogPtr catalog = cached();
  const Dataset& wanted = *TRY(catalog->dataset(dataset));
  std::map<GroupId, Nodes> behind;
  for (const GroupId id : wanted.groups) {
    if (!only || only->contains(id)) behind[id] = replicas_of(catalog->groups.at(id));
  }
  if (behind.empty()) return {};
  return await_catalog(fmt::format("telling the groups of '{}'", dataset), [&](const Catalog&) {
    for (const auto& [id, status] :
         link_->poll(behind, AskStatus{}, directory::timing::brief_wait)) {
      const ReplicaStatus* best = best_informed(status);
      if (best != nullptr &&
          directory::settings_agree(best->config->settings, directory::settings_for(wanted, id))) {
        behind.erase(id);
      }
    }
    return behind.empty();
  });
}

ClusterStatus Admin::ask_replicas(const std::map<GroupId, Nodes>& replicas,
                                  const GroupMessage& request, Duration wait) {
  return link_->poll(replicas, request, wait);
}

ClusterStatus Admin::status(Duration wait) {
  const CatalogPtr catalog = cached();
  std::map<GroupId, Nodes> replicas;
  for (const auto& [id, group] : catalog->groups) replicas[id] = replicas_of(group);
  return link_->poll(replicas, AskStatus{}, wait);
}

std::set<NodeId> Admin::running(const std::set<NodeId>& nodes, Duration wait) {
  ClusterStatus answers =
      link_->poll({{directory_group, Nodes(nodes.begin(), nodes.end())}}, AskStatus{}, wait);
  std::set<NodeId> running;
  for (const auto& [node, status] : answers[directory_group]) running.insert(node);
  return running;
}

std::optional<int> Admin::process_of(NodeId node) { return link_->process_of(node); }

Result<> Admin::report(const GatewayReport& report, Duration wait) {
  PutReport request{report.dataset, report.gateway, SharedBytes(serialize(report))};
  return outcome_of(TRY(link_->ask(std::move(request), wait)));
}

Result<std::vector<GatewayReport>> Admin::reports(Duration wait) {
  const DirectoryMessage::Body answer = TRY(link_->ask(AskReports{}, wait));
  std::vector<GatewayReport> reports;
  if (const auto* listed = std::get_if<Reports>(&answer)) {
    for (const Reports::Item& item : listed->items) {
      // One gateway's nonsense must not hide the others.
      if (auto report = deserialize<GatewayReport>(item.report.span())) {
        report->age = item.age;
        reports.push_back(std::move(*report));
      }
    }
  }
  return reports;
}

}  // namespace freezeframe
