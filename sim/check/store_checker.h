// Asks replicas' stores directly for instants that they call stable, and checks the answers.
#pragma once

#include "check/group_checker.h"
#include "query/history.h"
#include "world/world.h"

namespace freezeframe::sim {

class StoreChecker {
 public:
  // One replica, at a time when it would answer a reader.
  struct Subject {
    NodeId node{};
    GroupId group{};
    History* history = nullptr;
    const GroupChecker* checker = nullptr;
    Instant frontier;
    std::optional<Instant> last_revision;  // That is final, if the group has any.
  };

  StoreChecker(World& world, const Truth& truth) : world_(world), truth_(truth) {}

  // One question, of any kind. A refusal is allowed.
  void spot_check(const Subject& subject);

  // Everything that the replica should still have. Calls `passed` if it gave all of it.
  void audit(const Subject& subject, const Action& passed);

  // An instant at or before `limit`, often right at it or beside a record's stamp.
  Instant draw_instant(Instant limit);
  Selection draw_filter();

 private:
  Revision draw_revision(const Subject& subject);
  void ask(const Subject& subject, const Query& query, Instant earliest,
           std::function<void(const QueryAnswer&)> check);
  void check_picture(const Subject& subject, const PictureQuery& query, const Action& passed);
  void check_range(const Subject& subject, const RangeQuery& query, const Records& so_far,
                   const Action& passed);
  void check_summary(const Subject& subject, Instant by);
  void check_summary(const Subject& subject, const SummaryQuery& query);
  void check_digest(const Subject& subject, Instant at, const Action& passed);

  World& world_;
  const Truth& truth_;
  // By the number of forced recoveries before the instant, and the number of records.
  std::map<std::tuple<GroupId, std::size_t, std::uint64_t>, DigestSum> digests_;
};

}  // namespace freezeframe::sim
