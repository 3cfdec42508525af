#include "snapshot/answers.h"

#include "snapshot/in_step.h"
#include "snapshot/page.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// A page of a quiet sensor ends after this many blocks, so that other queries get their turn.
constexpr std::size_t page_blocks_max = 128;

// Works back from the checkpoint after the instant. That names the sensors to look for, so the
// search ends with the batch that has the last of them: usually the first or second.
Result<Records> picture_between(Sources& sources, BatchReader& reader, const PictureQuery& query) {
  Latest latest = TRY(sources.after->load(reader.may_block()))->latest.only(query.sensors);
  const std::vector<SensorId> sought = latest.blank_after(query.at);
  for (const BatchRef& batch : sources.batches) {
    if (latest.least_stamp(sought) > batch.stamps.greatest) break;
    latest.offer(TRY(reader.read(batch))->saved, query.at, query.sensors);
  }
  if (latest.least_stamp(sought) <= sources.before.at) {
    const auto before = TRY(sources.before.load(reader.may_block()));
    latest.offer(before->latest.rows(), query.at, query.sensors);
    latest.drop_blanks();
  }
  return std::move(latest).rows();
}

RangeAnswer answer_of(const RangePage& page, bool more) {
  RangeAnswer answer{SharedBytes(encoded(page.records)), {}, page.reasons};
  if (page.cut_short || more) answer.next = position_of(page.records, page.records.size() - 1);
  return answer;
}

// Stops at the end of a slice, if it can, so that the next page need not decode that one again.
Result<AnswerBody> range_from_tree(Tree& tree, const RangeQuery& query) {
  const Instant start = start_of(query);
  Instant through = std::min(query.to, tree.base().at());
  PageBuilder builder(query);
  std::size_t blocks = 0;
  TRY(tree.walk([&](const FileRef& ref) { return ref.to > start && ref.from < through; },
                [&](const FileRef& ref, Block& block) {
                  if (++blocks == page_blocks_max) through = std::min(through, ref.to);
                  return block.scan(start, through, query.sensors, [&](const Records& records) {
                    builder.add(records);
                    return !builder.half_full();
                  });
                },
                query.sensors));
  const bool stopped = builder.half_full();
  RangeAnswer answer = answer_of(builder.finish(), stopped);
  if (!answer.next && through < query.to) answer.next = position_through(through);
  return answer;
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
  std::erase_if(sources.batches,
                [&](const BatchRef& batch) { return batch.superseded_at <= query.at; });
  // Newest first, so that most records of the other batches lose at a glance.
  std::ranges::sort(sources.batches, std::greater(),
                    [](const BatchRef& batch) { return batch.stamps.greatest; });
  if (sources.after) return picture_between(sources, reader, query);
  Latest latest = TRY(sources.before.load(reader.may_block()))->latest.only(query.sensors);
  for (const BatchRef& batch : sources.batches) {
    latest.offer(TRY(reader.read(batch))->saved, query.at, query.sensors);
  }
  for (const auto& table : sources.tables) latest.offer(*table, query.at, query.sensors);
  return std::move(latest).rows();
}

Result<Checkpoint> checkpoint_at(Sources& sources, BatchReader& reader, Instant at) {
  Checkpoint checkpoint = *TRY(sources.before.load(reader.may_block()));
  TRY(checkpoint.advance(at, sources.batches, sources.tables, reader));
  return checkpoint;
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const PictureQuery& query) {
  if (auto round =
          query.sensors || query.last_only ? std::nullopt : picture_in_step(sources, query.at)) {
    return PictureAnswer{SharedBytes(std::move(*round))};
  }
  Records picture = TRY(picture_at(sources, reader, query));
  if (query.last_only && !picture.empty()) {
    const Records whole = std::exchange(picture, {});
    picture.append(whole, whole.size() - 1, whole.size());
  }
  return PictureAnswer{SharedBytes(encoded(picture))};
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const DigestQuery& query) {
  if (query.at >= sources.tree.base().at()) {
    return TRY(checkpoint_at(sources, reader, query.at)).digest;
  }
  if (!reader.may_block()) return would_block();
  DigestSum digest;
  TRY(sources.tree.with_block_at(query.at, [&](Block& block) -> Result<> {
    digest = TRY(block.digest(query.at));
    return {};
  }));
  return digest;
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const RangeQuery& query) {
  if (start_of(query) < sources.tree.base().at()) {
    if (!reader.may_block()) return would_block();
    return range_from_tree(sources.tree, query);
  }
  RangeQuery part = query;
  part.to = std::min(query.to, sources.through);
  PageBuilder builder(part);
  TRY(builder.add_saved(sources.batches, reader));
  RangeAnswer answer = answer_of(builder.finish(), false);
  if (!answer.next && part.to < query.to) answer.next = position_through(part.to);
  return answer;
}

Result<AnswerBody> answer(Sources& sources, BatchReader& reader, const LateQuery& query) {
  if (!reader.may_block()) return would_block();
  const Instant start = start_of(query.range);
  PageBuilder builder(query.range);
  Records records;
  std::vector<Verdict> reasons;
  TRY(sources.tree.walk(
      [&](const FileRef& ref) {
        return ref.rejected.meets(start, query.range.to) &&
               builder.has_room_for(ref.rejected.least);
      },
      [&](const FileRef&, Block& block) -> Result<bool> {
        TRY(block.late(records, reasons));
        builder.add(records, reasons);
        return true;
      }));
  TRY(builder.add_rejected(sources.batches, reader));
  return answer_of(builder.finish(), false);
}

}  // namespace freezeframe::storage
