// The catalogue and its everyday changes. bootstrap.cpp and operations.cpp have the rest.
#include "admin/admin.h"

#include <thread>

#include "admin/directory_link.h"
#include "base/codec.h"
#include "directory/decide.h"
#include "directory/registration.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// The writer shares a thread with live replicas, so a request is about a millisecond of its work.
constexpr std::size_t request_size_max = 256 << 10;

constexpr Duration poll_pause = 3ms;

std::size_t encoded_size(const SensorSpec& spec, Bytes& scratch) {
  scratch.clear();
  codec::Writer(scratch).put(spec);
  return scratch.size();
}

// The sensors that the directory has not got as they are given, in requests of a fair size.
std::vector<std::vector<SensorSpec>> requests_for(const Dataset& dataset,
                                                  const std::vector<SensorSpec>& sensors) {
  std::vector<std::vector<SensorSpec>> requests;
  std::size_t size = request_size_max;
  Bytes scratch;
  for (const SensorSpec& spec : sensors) {
    if (const Sensor* known = dataset.find(spec.name)) {
      const Result<directory::SensorFacts> facts = directory::facts_after_registering(*known, spec);
      if (facts && *facts == directory::facts_of(*known)) continue;
    }
    if (size >= request_size_max) {
      requests.emplace_back();
      size = 0;
    }
    requests.back().push_back(spec);
    size += encoded_size(spec, scratch);
  }
  return requests;
}

Result<> outcome_of(const DirectoryMessage::Body& answer) {
  const auto* changed = std::get_if<Changed>(&answer);
  if (changed == nullptr) return fail(ErrorCode::invalid, "the directory's answer makes no sense");
  if (changed->error) return fail(*changed->error);
  return {};
}

}  // namespace

Result<std::unique_ptr<Admin>> Admin::connect(const std::string& cluster_file, Role role) {
  return connect(TRY(read_cluster_file(cluster_file)), {.role = role});
}

Result<std::unique_ptr<Admin>> Admin::connect(const ClusterFile& cluster, LoopOptions options) {
  std::unique_ptr<EventLoop> loop = TRY(EventLoop::create(cluster, std::move(options)));
  return std::unique_ptr<Admin>(
      new Admin(std::make_unique<DirectoryLink>(cluster, std::move(loop))));
}

Admin::Admin(std::unique_ptr<DirectoryLink> link) : link_(std::move(link)) {}
Admin::~Admin() = default;

void Admin::set_patience(Duration patience) { patience_ = patience; }
const ClusterFile& Admin::cluster() const { return link_->cluster(); }
CatalogPtr Admin::cached() const { return link_->cached(); }
Error Admin::explain(Error error) const { return link_->explain(std::move(error)); }
bool Admin::stale() const { return link_->stale(); }

Result<CatalogPtr> Admin::catalog(Duration wait) {
  const Result<> refreshed = link_->refresh(wait);
  CatalogPtr catalog = link_->publish();
  if (refreshed) return catalog;
  if (refreshed.error().code != ErrorCode::unavailable) return fail(refreshed.error());
  if (catalog->version == 0) return fail(explain_no_catalog(refreshed.error()));
  return catalog;
}

Result<> Admin::change(Change change) {
  const Result<DirectoryMessage::Body> answer = link_->ask(AskChange{std::move(change)}, patience_);
  link_->publish();
  if (!answer) return fail(answer.error());
  return outcome_of(*answer);
}

Result<std::vector<SensorId>> Admin::register_sensors(const std::string& dataset,
                                                      const std::vector<SensorSpec>& sensors,
                                                      double dataset_rate) {
  const std::scoped_lock lock(registering_);
  if (cached()->find(dataset) == nullptr) TRY(catalog());
  if (cached()->find(dataset) == nullptr && stale()) TRY(catalog(patience_));
  const CatalogPtr before = cached();
  std::vector<GroupId>& used = groups_used_[dataset];
  for (auto& specs : requests_for(*TRY(before->dataset(dataset)), sensors)) {
    const std::string last = specs.back().name;
    RegisterSensors request{dataset, std::move(specs), dataset_rate, used};
    TRY(outcome_of(TRY(link_->ask(AskChange{std::move(request)}, patience_))));
    // Only the group that was filled last can have room left.
    if (const std::optional<GroupId> group = link_->group_of(dataset, last)) used = {*group};
  }
  const CatalogPtr after = link_->publish();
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

Result<> Admin::set_dataset(const std::string& name, const DatasetOptions& options) {
  TRY(change(SetDataset{name, options}));
  return await_settings(name);
}

Result<> Admin::raise_lateness(const std::string& dataset, Duration lateness) {
  TRY(change(RaiseLateness{dataset, lateness}));
  return await_settings(dataset);
}

Result<std::uint32_t> Admin::add_hold(const AddHold& hold) {
  TRY(change(hold));
  const CatalogPtr catalog = cached();
  std::uint32_t id = 0;
  for (const EventHold& each : TRY(catalog->dataset(hold.dataset))->holds) {
    if (each.from == hold.from && each.to == hold.to && each.why == hold.why) id = each.id;
  }
  TRY(await_settings(hold.dataset));
  return id;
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
    std::this_thread::sleep_for(poll_pause);
    TRY(catalog(patience_));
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
    for (const auto& [id, status] : link_->poll(behind, AskStatus{}, 200ms)) {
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
