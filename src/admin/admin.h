// A blocking client of the directory, and of the replicas' status.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "admin/moves_poll.h"
#include "admin/timing.h"
#include "directory/health.h"
#include "runtime/event_loop.h"
#include "wire/message.h"

namespace freezeframe {

class DirectoryLink;
namespace directory {
struct KeptLog;
struct Wish;
class Wishes;
}  // namespace directory

// Thread-safe. Round trips take turns, but `cached` never waits. A call that cannot reach the
// directory within `patience` fails with `unavailable`, and says if its change may still take
// effect. One that deletes history never does that: once it is sent, it waits for the outcome.
class Admin {
 public:
  static constexpr Duration default_patience = 10s;

  // Reaches nobody yet. `role` is the least that the calls to come will need. A client of one
  // `dataset` names it: if that is dropped, `cached` stays as it was and other calls fail with
  // `not_found`, so that the client never takes a later dataset of that name for its own.
  static Result<std::unique_ptr<Admin>> connect(const std::string& cluster_file,
                                                Role role = Role::admin, std::string dataset = {});
  static Result<std::unique_ptr<Admin>> connect(const ClusterFile& cluster, LoopOptions options);
  ~Admin();

  void set_patience(Duration patience);

  // Hears what a call that deletes history is waiting for, or has left for the cluster to finish.
  void set_notices(std::function<void(const std::string&)> notice);

  // Makes the directory, and `live` with `groups` groups. If hosts and racks allow, the directory
  // has the first three nodes, and group g has nodes 3g, 3g+1 and 3g+2. The rest are spares.
  // On a cluster that has them already it changes nothing. Returns once `live` is open.
  Result<> bootstrap(std::size_t groups, const DatasetOptions& live = {});

  // ---- The catalogue ----

  // Brings the catalogue up to date; one round trip if nothing changed. If the directory's writer
  // cannot be reached within `wait`, gives the newest that any one replica has, or had earlier.
  // It takes longer for as long as entries keep coming, unless it `is_hurried`.
  Result<CatalogPtr> catalog(Duration wait = 1s, bool is_hurried = false);

  // For whoever decides a change by it. Fails unless the writer answers within the patience.
  Result<CatalogPtr> current_catalog();

  // The latest fetched, which includes every change made through this object. Never null.
  CatalogPtr cached() const;

  // Whether the last `catalog` had to do without the writer.
  bool stale() const;

  // Of a large dataset it then holds only the sensors that are wished for (directory/scope.h), and
  // those that it registers. Call it before anything is fetched.
  void hold_only(std::shared_ptr<directory::Wishes> wishes);

  // The next fetch brings these sensors. It never waits.
  void wish(const std::string& dataset, const directory::Wish& wish);

  // The same, and fetches now unless `cached` has them. Fails with `unavailable` if it lacks some.
  Result<CatalogPtr> catalog_with(const std::string& dataset, const directory::Wish& wish,
                                  Duration wait = 1s);

  // The directory's whole log, if the first was called before anything was fetched.
  void keep_entries();
  std::vector<SharedBytes> entries();

  // Likewise for a log that comes to its catalogue, and is never much larger than that.
  void keep_copy();
  directory::KeptLog copy();

  // If the directory has not given all within `wait`, this goes by such a log for the rest.
  bool recall(const directory::KeptLog& log, Duration wait);

  // ---- Changes. Each returns once the groups concerned show it ----

  // Gives the ids, in order; `cached` has the rest. A sensor that exists keeps its id.
  // `dataset_rate` is as in RegisterSensors: give it if you know it. If the names were `chosen_by`
  // a copy of the dataset, no sensor is changed or made that the copy does not mean by them.
  Result<std::vector<SensorId>> register_sensors(const std::string& dataset,
                                                 const std::vector<SensorSpec>& sensors,
                                                 double dataset_rate = 0,
                                                 const Dataset* chosen_by = nullptr);

  // Fails with `invalid` if the name is taken.
  Result<> create_dataset(const std::string& name, bool archive, const DatasetOptions& options = {},
                          std::size_t groups = 1);
  Result<> set_dataset(const std::string& name, const DatasetOptions& options);
  // The same, without asking the replicas about their tier.
  Result<> set_options(const std::string& name, const DatasetOptions& options);

  // Makes a class with so many groups, beside the dataset's others; or sets the lateness of one.
  // Returns once it takes sensors.
  Result<> set_class(const std::string& dataset, const LatenessClass& wanted,
                     std::size_t groups = 1);

  // Returns once it is out of the catalogue, and the replicas that answer have deleted its files.
  Result<> drop_dataset(const DatasetHead& dataset);

  // For gateways. Fails with `unsafe`, and says why, if an operator chose less.
  Result<> raise_lateness(const RaiseLateness& request);

  // Makes an archive final and readable. Harmless if repeated.
  Result<> finish_dataset(const std::string& name);

  // Tells the directory of nodes and racks that are new in the cluster file.
  Result<> learn_nodes();

  // Forms a group from three spares. It takes new sensors; `rebalance` moves old ones to it.
  // Any class but the default one shares the nodes in use, if there are too few spares.
  Result<GroupId> add_group(const std::string& dataset,
                            const std::string& sensor_class = std::string(default_class));

  // Evens out the groups' loads, and gives the moves. Gateways carry them out when they next
  // fetch the catalogue, which they do about once a second. It goes by nominal rates.
  Result<std::vector<MoveSensors::Move>> rebalance(const std::string& dataset);

  Result<> move_sensors(const std::string& dataset, std::span<const MoveSensors::Move> moves,
                        bool keeps_classes = false);

  // Leaves out those of sensors that have changed class since the moves were planned.
  Result<> move_within_classes(const std::string& dataset, std::vector<MoveSensors::Move>& moves);

  // The last move out of that group of each of these sensors, which are sorted. Nothing if no
  // majority answers.
  std::optional<NotedMoves> noted_moves(GroupId group, std::span<const SensorId> sensors);

  // This writer's next new sensors go to one of these groups, if that has room.
  void prefer_groups(const std::string& dataset, std::vector<GroupId> groups);

  // Starts to replace each replica of `leaving`, by `joining` or else by spares. Fails with
  // `unsafe` if a group could not do without it. Done when no group has a `replacement`.
  Result<> replace(NodeId leaving, std::optional<NodeId> joining = {});

  // Fails with `expired`, and leaves no hold, if a replica has let its start go.
  Result<std::uint32_t> add_hold(const AddHold& hold);

  // Returns once the groups of those classes, or else all, keep what it has yet to check.
  Result<> add_trigger(const AddTrigger& adding, std::span<const std::string> classes);

  // After a change to the labels of these sensors, which are sorted: returns once it has its
  // instant.
  Result<> await_labels(const std::string& dataset, std::span<const SensorId> sensors);

  // Any other change. Returns once it is saved, and `cached` shows it.
  Result<> change(Change change);

  // ---- Health ----

  // Asks every replica of every group in the cached catalogue, and waits up to `wait` for them.
  ClusterStatus status(Duration wait = timing::answer_wait);

  // Sends `request`, whose answer is a ReplicaStatus, to the nodes listed for each group.
  ClusterStatus ask_replicas(const std::map<GroupId, Nodes>& replicas, const GroupMessage& request,
                             Duration wait);

  // Those of `nodes` that answer within `wait`.
  std::set<NodeId> running(const std::set<NodeId>& nodes, Duration wait = timing::answer_wait);

  // As the node last gave it to this client.
  std::optional<int> process_of(NodeId node);

  const ClusterFile& cluster() const;

  // Puts a node's reason for refusing this client, if one gave any, in place of `unavailable`.
  Error explain(Error error) const;

  // For gateways, about once a second while there is something to say. Waits up to `wait`.
  Result<> report(const GatewayReport& report, Duration wait = directory::timing::brief_wait);

  // The latest report of each gateway that made one in the last minute.
  Result<std::vector<GatewayReport>> reports(Duration wait = timing::answer_wait);

  Result<> await_ready(GroupId group);

 private:
  explicit Admin(std::unique_ptr<DirectoryLink> link);

  Result<> fetch_names(const std::string& dataset, const std::vector<SensorSpec>& sensors,
                       const Dataset* chosen_by);
  Result<> change_for_certain(Change change);
  Result<> ask_change(Change change);
  Error explain_silence(Error error);
  Result<> make_directory();
  Error explain_no_catalog(Error error);
  Result<PutNodes> nodes_unknown_to(const Catalog& known);
  Result<std::vector<Nodes>> pick_rosters(std::size_t count, const std::set<NodeId>& preferred);
  Result<GroupId> form_group(AddGroup request, const std::set<NodeId>& preferred);
  Result<> await_catalog(const std::string& what, const std::function<bool(const Catalog&)>& done);
  Result<> await_state(const std::string& dataset, Dataset::State state);
  Result<> await_settings(const std::string& dataset,
                          const std::optional<std::set<GroupId>>& only = {});
  // Gives the parts of holds that some replica lacks.
  Result<std::vector<Hold>> await_keeping(const std::string& dataset,
                                          const std::optional<Hold>& added = {});
  Result<> check_none_keeps_less(const Dataset& dataset, Duration retention);
  Result<> try_tier(const std::string& dataset);
  Result<> await_made(const std::string& name);
  // Gives whether all the replicas that answer have a frontier.
  bool show_clock_to(const Catalog& catalog, const std::vector<GroupId>& groups);
  void await_replicas();

  std::unique_ptr<DirectoryLink> link_;
  std::shared_ptr<directory::Wishes> wishes_;  // Null if it holds everything.
  std::atomic<Duration> patience_ = default_patience;
  std::function<void(const std::string&)> notice_ = [](const std::string&) {};
  std::mutex registering_;
  std::map<std::string, std::vector<GroupId>> groups_used_;  // By this writer, in each dataset.
};

}  // namespace freezeframe
