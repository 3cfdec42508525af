#include <gtest/gtest.h>
#include <snappy.h>

#include <protozero/pbf_writer.hpp>
#include <random>
#include <set>

#include "text/prometheus_names.h"
#include "web/prometheus/plan.h"

namespace freezeframe::web::prometheus {
namespace {

std::string in_snappy(const std::string& message) {
  std::string body;
  snappy::Compress(message.data(), message.size(), &body);
  return body;
}

std::string a_request() {
  std::string message;
  protozero::pbf_writer request(message);
  protozero::pbf_writer query(request, 1);
  query.add_int64(1, INT64_MIN);
  query.add_int64(2, 9000);
  query.add_string(15, "a field of a later release");
  protozero::pbf_writer matcher(query, 3);
  matcher.add_enum(1, 2);
  matcher.add_string(2, "sensor");
  matcher.add_string(3, "a.*");
  matcher.commit();
  protozero::pbf_writer hints(query, 4);
  hints.add_int64(1, 1000);
  hints.add_string(2, "rate");
  hints.commit();
  query.commit();
  return message;
}

TEST(RemoteRead, ReadsARequest) {
  const std::vector<Selector> selectors = parse_request(in_snappy(a_request())).value();
  ASSERT_EQ(selectors.size(), 1);
  EXPECT_EQ(selectors[0].start, -millis_max);
  EXPECT_EQ(selectors[0].end, 9000);
  EXPECT_EQ(selectors[0].matchers.at(0).kind, Matcher::Kind::matching);
  EXPECT_EQ(selectors[0].matchers.at(0).value, "a.*");
  EXPECT_EQ(selectors[0].hints.value_or(Hints()).function, "rate");
}

TEST(RemoteRead, RefusesWhatItCannotAnswer) {
  const std::string message = a_request();
  for (std::size_t size = 1; size < message.size(); ++size)
    EXPECT_FALSE(parse_request(in_snappy(message.substr(0, size)))) << size;
  EXPECT_FALSE(parse_request(""));
  EXPECT_FALSE(parse_request(in_snappy(std::string(2 << 20, 'a'))));
  EXPECT_FALSE(parse_request(in_snappy(message + "\x10\x01")));  // It takes only chunks.
  EXPECT_TRUE(parse_request(in_snappy(message + std::string("\x12\x02\x01\x00", 4))));
}

TEST(RemoteRead, ADamagedRequestKeepsItsTimesInBounds) {
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string message = a_request();
    for (int harm = 0; harm <= round % 3; ++harm)
      message[random() % message.size()] = static_cast<char>(random());
    for (const Selector& each :
         parse_request(in_snappy(message)).value_or(std::vector<Selector>())) {
      const Plan plan = plan_for(each, 5, true);
      EXPECT_LE(std::max(std::abs(plan.start), std::abs(plan.end)), millis_max);
    }
  }
}

TEST(RemoteRead, NoTwoNamesAreMappedToOne) {
  EXPECT_EQ(metric_name_of("VA.mag"), "VA:mag");
  EXPECT_EQ(metric_name_of("3 I.0"), ":051:032I:0460");
  EXPECT_EQ(label_name_of("kv_2"), "kv_2");
  EXPECT_EQ(label_name_of("sensor"), "_tag_sensor");
  EXPECT_EQ(label_name_of("bay-id"), "_tag_bay_2did");
  std::vector<std::string> names{""};
  for (std::size_t at = 0; names[at].size() < 5; ++at) {
    for (const char byte : std::string_view("e_.:0246")) names.push_back(names[at] + byte);
  }
  std::set<std::string> metrics;
  std::set<std::string> labels;
  for (const std::string& name : names) {
    EXPECT_TRUE(metrics.insert(metric_name_of(name)).second) << name;
    EXPECT_TRUE(labels.insert(label_name_of(name)).second) << name;
  }
}

// The instants of the pictures that it needs, with a lookback of 100 ms. None if it needs records.
std::vector<Millis> pictured(const Hints& hints) {
  const Plan plan = plan_for({0, 9000, {}, hints}, 100, true);
  std::vector<Millis> instants;
  for (std::int64_t nth = 0; plan.steps && nth < plan.steps->count_through(plan.end); ++nth)
    instants.push_back(plan.steps->instant(nth));
  return instants;
}

TEST(RemoteRead, ThinsOnlyAPlainSelector) {
  using Instants = std::vector<Millis>;
  EXPECT_EQ(pictured({.step = 50, .start = 900, .end = 1070}), (Instants{999, 1000, 1049, 1050}));
  EXPECT_EQ(pictured({.step = 50, .start = 901, .end = 1050}), (Instants{1000, 1001, 1050}));
  EXPECT_EQ(pictured({.start = 900, .end = 1000}), Instants{1000});
  EXPECT_EQ(pictured({.start = 901, .end = 1000}), Instants{1000});
  EXPECT_EQ(pictured({.start = 500, .end = 1000}), Instants());
  EXPECT_EQ(pictured({.step = 50, .function = "avg", .start = 900, .end = 1070}), Instants());
  EXPECT_EQ(pictured({.start = 900, .end = 1000, .range = 100}), Instants());
  EXPECT_FALSE(plan_for({0, 9000, {}, Hints{.start = 900, .end = 1000}}, 100, false).steps);
}

TEST(RemoteRead, SkipsEarlierRecordsOnlyIfTheLatestAloneCounts) {
  const auto plan = [](const Hints& hints) { return plan_for({0, 9000, {}, hints}, 100, false); };
  EXPECT_TRUE(plan({.function = "abs", .start = 900, .end = 1000}).is_of_one_instant);
  const Plan subquery = plan({.function = "max_over_time", .start = 500, .end = 1000});
  EXPECT_FALSE(subquery.is_of_one_instant);
  EXPECT_EQ(subquery.first_evaluated, 599);
  EXPECT_EQ(subquery.keeps, Plan::Keeps::last);
  const Plan peak = plan({.function = "max_over_time", .start = 900, .end = 1000, .range = 100});
  EXPECT_FALSE(peak.is_of_one_instant || peak.first_evaluated);
  EXPECT_EQ(peak.keeps, Plan::Keeps::greatest);
  EXPECT_EQ(
      plan({.function = "last_over_time", .start = 300, .end = 2000, .range = 700}).first_evaluated,
      999);
  // Prometheus's lookback is shorter than it was said to be.
  EXPECT_FALSE(plan({.start = 950, .end = 1000}).first_evaluated);
}

}  // namespace
}  // namespace freezeframe::web::prometheus
