// A range decodes only the channels that it is asked for.
#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

Records all_pages(Rig& rig, RangeQuery query) {
  Records all;
  Records page;
  do {
    const auto answer = std::get<RangeAnswer>(rig.ask(query).value().body);
    EXPECT_TRUE(decode_records(answer.records.span(), page));
    all.append(page, 0, page.size());
    query.after = answer.next;
  } while (query.after);
  return all;
}

TEST(PickedRange, IsTheWholeRangeCutDown) {
  Traffic traffic(1, DatasetKind::live);
  Rig rig;
  rig.configure(traffic.config);
  traffic.grow(400);
  traffic.feed(rig);
  rig.run(2s);
  ASSERT_GT(rig->base(), Traffic::start + 100ms);
  for (int round = 0; round < 40; ++round) {
    RangeQuery query{Traffic::start + 1ms * traffic.below(100), traffic.frontier(),
                     traffic.any_selection()};
    const Records whole = all_pages(rig, query);
    query.channels = traffic.any_picks();
    query.records_max = 5 + traffic.below(500);
    ASSERT_EQ(encoded(all_pages(rig, query)), encoded(with_picked_channels(whole, query.channels)));
  }
}

}  // namespace
}  // namespace freezeframe::storage
