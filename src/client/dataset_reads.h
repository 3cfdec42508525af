// The inside of a Reader: its catalogue, and the steps of which its calls are made.
#pragma once

#include <future>

#include "admin/admin.h"
#include "base/fail.h"
#include "client/abandonment.h"
#include "client/read_options.h"
#include "client/reader_loops.h"
#include "reader/gaps.h"
#include "reader/matcher.h"
#include "reader/omissions.h"
#include "reader/pictures.h"
#include "reader/scan.h"

namespace freezeframe::reads {

// Two seconds of stall at 1,000 pictures a second. Each holds up to 1 MB of parts meanwhile.
constexpr std::size_t reads_in_flight_max = 2048;

constexpr Instant last_instant = end_of_time - 1ns;

// Runs an asynchronous call, and waits for what it gives its callback.
template <class T, class Start>
std::future<Result<T>> launch(Start start) {
  struct Outcome {
    void give(Result<T> result) {
      if (!is_given.test_and_set()) promise.set_value(std::move(result));
    }

    std::promise<Result<T>> promise;
    std::atomic_flag is_given;
    Abandonment::GiveUp give_up = [this](Error why) { give(fail(std::move(why))); };
  };
  const auto outcome = std::make_shared<Outcome>();
  auto future = outcome->promise.get_future();
  Abandonment::cover({outcome, &outcome->give_up});
  start([outcome](Result<T> result) { outcome->give(std::move(result)); });
  return future;
}

class DatasetReads {
 public:
  template <class T>
  using Done = Reader::Done<T>;

  DatasetReads(std::unique_ptr<Admin> admin, std::string name, CatalogUse use);
  ~DatasetReads() { loops.close(); }

  Result<> fetch(Duration wait);

  // Whether the directory's writer answered. If not, only the groups can vouch for the catalogue.
  bool refresh();

  std::shared_ptr<const Dataset> dataset() const;

  // Whether the catalogue holds all that such a read needs. If not, the next fetch brings that.
  bool holds(const Wanted& wanted);
  Result<> fetch_sensors(const Wanted& wanted);

  // Its name may be another dataset's by now, so its catalogue must not pass for the present one.
  Result<> check_not_dropped() const;

  // An archive has no late records to show.
  Revision revision_for(const ReadOptions& options) const;
  void pin(Instant to, ReadOptions options, Done<ReadOptions> done);
  Result<std::vector<SensorId>> late_sensors(LateQuery::Want want, Instant from, Instant to,
                                             const ReadOptions& options);
  Result<std::shared_ptr<Scan>> scan_rejected(Instant from, Instant to, const ReadOptions& options);

  // From here on, options that ask for late records have their revision.

  void choose(Instant at, const ReadOptions& options, const ReadTerms& terms, Done<ChoicePtr> done);
  Result<ChoicePtr> choose(Instant at, const ReadOptions& options);
  Result<ChoicePtr> choose_for_conditions(Instant at, const ReadOptions& options,
                                          std::span<const std::string> conditions, Kin kin);

  // By the catalogue as last fetched, for which the caller answers. At the last instant of all,
  // names are the present ones.
  Result<ChoicePtr> choose_known(const ReadOptions& options, Instant names_at = last_instant,
                                 SensorId unrecorded = SensorId{UINT32_MAX});

  // Only names, tags and channels have to wait for the catalogue.
  void cover(Instant at, const ReadOptions& options, const ReadTerms& terms, Done<Covered> done);
  Result<Covered> cover(Instant at, const ReadOptions& options);
  Result<Covered> cover_known(const ReadOptions& options, Instant names_at = last_instant);

  DatasetPtr view(const DatasetPtr& latest, Instant at, const ReadOptions& options);

  // That view as the caller gets it, and records of it likewise.
  DatasetPtr shown(const DatasetPtr& latest, Instant at, const ReadOptions& options);
  Result<Records> shown(const Records& records, const ReadOptions& options);
  Result<> show(const Records& records, const ReadOptions& options,
                const std::function<Result<>(const Records&)>& each);

  // Only without `with_departed` does it choose a revision, if the options need one.
  void show_at(Instant at, const ReadOptions& options, Done<Picture> done,
               bool with_departed = false);
  void show_range(Instant from, Instant to, const ReadOptions& options, Done<Records> done);

  // Calls `then` once the catalogue has the records' sensors, or has been fetched in vain.
  void await_sensors(const Records& records, const ReadOptions& options,
                     std::function<void()> then);

  // One that has these sensors, which are sorted, and whatever a read has told of their labels.
  Result<DatasetPtr> dataset_with(std::span<const SensorId> sensors);

  std::uint64_t labels_heard();
  void read_picture(PictureQuery query, const ReadTerms& terms, Revision shown, Done<Picture> done);

  // Only once the groups have answered is it known whether the catalogue had every retirement.
  void read_without_retired(PictureQuery query, const ReadTerms& terms, Revision shown,
                            Done<Picture> done, unsigned fetches = 0);
  void read_at(Instant at, const ReadOptions& options, bool with_retired, Done<Picture> done);

  // The newest revision is usually the last one, so the picture is asked for at that meanwhile.
  void read_with_late(Instant at, const ReadOptions& options, Done<Picture> done);
  void collect_range(Instant from, Instant to, const ReadOptions& options, Done<Records> done);

  // Says which instant failed, and what the caller can do about it.
  Error explain(Error error, Instant at) const;

  // Counts a read as in flight until it is done. If there are too many, fails it and gives null.
  template <class T>
  Done<T> admit(Instant at, Done<T> done) {
    if (++in_flight_ > reads_in_flight_max) {
      --in_flight_;
      done(fail(ErrorCode::overloaded, "{} reads are in flight already", reads_in_flight_max));
      return {};
    }
    return [this, at, done = std::move(done)](Result<T> result) {
      --in_flight_;
      done(result ? std::move(result) : fail(explain(std::move(result.error()), at)));
    };
  }

  void gather(Query query, const ReadTerms& terms, Done<Parts> done);
  std::future<Result<Parts>> gather(Query query, const ReadTerms& terms);
  std::shared_ptr<Scan> scan(Query query, const ReadOptions& options, ScanManner manner = {});
  // The same for a caller's span. It blocks until the catalogue is known to be new enough.
  Result<std::shared_ptr<Scan>> scan_range(Reader& reader, Instant from, Instant to,
                                           const ReadOptions& options, ScanManner manner);

  // The stamp of its last record.
  std::future<Result<Instant>> end_of_archive(const ReadOptions& options);

  // For a further page of one group.
  std::future<Result<Answer>> ask(const Question& question, const ReadOptions& options);
  Result<Answer> await(std::future<Result<Answer>> asked, Instant at) const;

  // Gives the finder every page of its query, from all groups side by side.
  Result<> find_stretches(GapFinder& finder, const ReadOptions& options, Uptime deadline);
  Result<> stream(Scan& scan, Instant at, const std::function<Result<>(const Scan::Page&)>& each);
  Result<> read_range(RangeQuery query, const ReadOptions& options,
                      const std::function<Result<>(const Records&)>& each,
                      RangeOrder order = RangeOrder::time);

  ReaderLoops loops{[this] { refresh(); }};
  Gatherer gatherer{loops};
  Pictures pictures{gatherer};

 private:
  Result<std::shared_ptr<Scan>> scan_logged(RangeQuery range, const ReadOptions& options);

  // Fails unless the catalogue has every sensor that has a rejection in the span.
  Result<> check_knows_rejected(Instant from, Instant to, const ReadOptions& options);

  // Leaves out the sensors whose picture has a later record than their `late` one.
  Result<> drop_outdated(std::vector<SensorId>& sensors,
                         const std::map<SensorId, RangePosition>& late, Instant at,
                         const ReadOptions& options);

  Matcher matcher_{gatherer, [this] { return dataset(); }};
  Omissions omissions_;
  std::unique_ptr<Admin> admin_;
  std::string name_;
  const bool holds_all_;
  std::atomic<std::size_t> in_flight_ = 0;
  std::atomic<Instant> last_revision_ = beginning_of_time;  // That a read chose, and was given.
  std::atomic<Instant> archive_end_ = end_of_time;          // Until it is known.

  std::mutex fetching_;  // So that a fetch is told its own outcome, and not another's.
  std::uint64_t awaited_in_vain_ =
      0;  // Changes of labels up to this version delay no more fetches.
  mutable std::mutex mutex_;
  std::uint64_t version_ = 0;
  std::shared_ptr<const Dataset> dataset_;
  std::optional<Error> dropped_;  // Once the directory has said so.
};

}  // namespace freezeframe::reads
