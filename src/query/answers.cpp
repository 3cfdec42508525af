#include "query/answers.h"

#include "base/check.h"
#include "query/late_view.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// Leaves out at once what is sure to be left out, so that a crowd of idle sensors is never copied.
Latest needed_of(const Latest& latest, Instant at, const PictureQuery& query) {
  if (query.sensors || query.revision) return latest.only(query.sensors);
  if (query.last_only && at <= query.at && !latest.rows().empty()) {
    return latest.only(std::vector{latest.rows().sensor.back()});
  }
  return query.omissions.empty() ? latest : latest.without(query.omissions);
}

// A newcomer that is to be left out must still beat its sensor's earlier row.
Latest start_from(const Checkpoint& checkpoint, const PictureQuery& query) {
  Latest latest = needed_of(checkpoint.latest, checkpoint.at, query);
  latest.offer(checkpoint.newcomers.rows(), checkpoint.at, query.sensors);
  return latest;
}

// Works back from the checkpoint after the instant. That names the sensors to look for, so the
// search ends with the batch that has the last of them: usually the first or second.
Result<Records> picture_between(Sources& sources, BatchReader& reader, const PictureQuery& query) {
  Latest latest = start_from(*TRY(sources.after->load(reader.may_block())), query);
  const std::vector<SensorId> sought = latest.blank_after(query.at);
  for (const BatchRef& batch : sources.batches) {
    if (latest.least_stamp(sought) > batch.stamps.greatest) break;
    latest.offer(*TRY(sources.caches->picture_batches.view(reader, batch)), query.at,
                 query.sensors);
  }
  if (latest.least_stamp(sought) <= sources.before.at) {
    const auto before = TRY(sources.before.load(reader.may_block()));
    latest.offer(before->latest.rows(), query.at, query.sensors);
    latest.offer(before->newcomers.rows(), query.at, query.sensors);
    latest.drop_blanks();
  }
  return std::move(latest).rows();
}

}  // namespace

Result<Records> picture_at(Sources& sources, BatchReader& reader, const PictureQuery& query) {
  if (query.at < sources.tree.base().at()) {
    if (!reader.may_block()) return would_block();
    Records picture;
    TRY(sources.tree.with_block_at(query.at, [&](Block& block) -> Result<> {
      picture = TRY(block.picture(query.at, query.sensors));
      return {};
    }));
    return picture;
  }
  CHECK(sources.before.at <= query.at && (!sources.after || sources.after->at >= query.at),
        "P3: a picture is built from the checkpoints around it");
  // Newest first, so that most records of the other batches lose at a glance.
  std::ranges::sort(sources.batches, std::greater(),
                    [](const BatchRef& batch) { return batch.stamps.greatest; });
  sources.caches->picture_batches.keep_only(sources.batches);
  if (sources.after) return picture_between(sources, reader, query);
  Latest latest = start_from(*TRY(sources.before.load(reader.may_block())), query);
  Records newcomers;
  for (const BatchRef& batch : sources.batches) {
    latest.offer(*TRY(sources.caches->picture_batches.view(reader, batch)), query.at, query.sensors,
                 newcomers);
  }
  latest.admit(newcomers);
  return std::move(latest).rows();
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const PictureQuery& query) {
  if (query.revision && !query.last_only) return answer_with_late(sources, reader, query);
  Records picture = TRY(picture_at(sources, reader, query));
  if (query.last_only && !picture.empty()) {
    const Records all = std::exchange(picture, {});
    picture.append(all, all.size() - 1, all.size());
  }
  if (!query.omissions.empty())
    picture = Latest(std::move(picture)).without(query.omissions).rows();
  if (query.since && !query.last_only) {
    const Omission known{SensorId{0}, SensorId{UINT32_MAX}, *query.since};
    picture = Latest(std::move(picture)).without({&known, 1}).rows();
  }
  return PictureAnswer{SharedBytes(encoded(picture))};
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const DigestQuery& query) {
  if (query.at >= sources.tree.base().at()) return TRY(digest_in_log(sources, reader, query.at));
  if (!reader.may_block()) return would_block();
  DigestSum digest;
  TRY(sources.tree.with_block_at(query.at, [&](Block& block) -> Result<> {
    digest = TRY(block.digest(query.at));
    return {};
  }));
  return digest;
}

Result<> keep_picked_channels(AnswerBody& body, const ChannelPlan& plan) {
  SharedBytes* table = nullptr;
  if (auto* picture = std::get_if<PictureAnswer>(&body)) table = &picture->records;
  if (auto* page = std::get_if<RangeAnswer>(&body)) table = &page->records;
  const auto keeps_all = [](const ChannelRun& run) { return run.picks.empty(); };
  if (table == nullptr || std::ranges::all_of(plan, keeps_all)) return {};
  Records records;
  TRY(decode_records(table->span(), records));
  *table = SharedBytes(encoded(with_picked_channels(records, plan)));
  return {};
}

}  // namespace freezeframe::storage
