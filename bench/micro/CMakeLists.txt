# Built with -DLH_MICRO_BENCH=ON. Needs libbenchmark-dev, and for the comparison nettle-dev.
find_package(benchmark REQUIRED)

# What the product's own calls cost.
add_executable(crypto_bench crypto_bench.cpp)
target_link_libraries(crypto_bench PRIVATE crypto benchmark::benchmark_main)

# The same primitives in each library that could supply them. Run it when one has a new release.
add_executable(libraries_bench libraries_bench.cpp)
target_link_libraries(libraries_bench PRIVATE base benchmark::benchmark_main libcrypto hogweed nettle)

add_executable(roster_bench roster_bench.cpp)
target_include_directories(roster_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(roster_bench PRIVATE roster benchmark::benchmark_main)
